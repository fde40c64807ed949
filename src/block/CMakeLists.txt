spillway_library(block spillway_os)
