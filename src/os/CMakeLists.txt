spillway_library(os spillway_env Threads::Threads)
