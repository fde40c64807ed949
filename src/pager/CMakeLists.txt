find_package(nlohmann_json REQUIRED)
add_subdirectory(policy)
add_subdirectory(process)
spillway_library(pager spillway_policy spillway_process spillway_doctor spillway_engine
                 nlohmann_json::nlohmann_json)
