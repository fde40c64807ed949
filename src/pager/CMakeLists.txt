find_package(nlohmann_json REQUIRED)
add_subdirectory(policy)
spillway_library(pager spillway_policy spillway_container spillway_volume
                 nlohmann_json::nlohmann_json)
