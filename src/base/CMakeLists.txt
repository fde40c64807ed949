spillway_library(base fmt::fmt spdlog::spdlog)
