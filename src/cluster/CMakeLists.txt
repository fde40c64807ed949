spillway_library(cluster spillway_os)
