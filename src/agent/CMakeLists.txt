find_package(tomlplusplus REQUIRED)
spillway_library(agent spillway_adviser spillway_membership spillway_oci
                 spillway_swap tomlplusplus::tomlplusplus)
target_compile_definitions(spillway_agent PRIVATE SPILLWAY_VERSION="${PROJECT_VERSION}")
