find_package(nlohmann_json REQUIRED)
add_subdirectory(policy)
spillway_library(pager spillway_policy spillway_engine
                 nlohmann_json::nlohmann_json)
