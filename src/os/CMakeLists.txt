spillway_library(os spillway_base Threads::Threads)
