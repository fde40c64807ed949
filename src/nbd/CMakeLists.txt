spillway_library(nbd spillway_os)
