find_package(nlohmann_json REQUIRED)
spillway_library(pager spillway_container spillway_volume OpenSSL::Crypto nlohmann_json::nlohmann_json)
