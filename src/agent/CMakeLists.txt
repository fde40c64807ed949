find_package(tomlplusplus REQUIRED)
find_package(yaml-cpp REQUIRED)
spillway_library(agent spillway_membership spillway_monitor
                 spillway_swap tomlplusplus::tomlplusplus yaml-cpp)
target_compile_definitions(spillway_agent PRIVATE SPILLWAY_VERSION="${PROJECT_VERSION}")
