spillway_library(env spillway_base)
