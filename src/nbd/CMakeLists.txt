spillway_library(nbd spillway_block)
