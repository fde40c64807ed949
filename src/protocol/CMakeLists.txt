find_library(GCRYPT gcrypt REQUIRED)
spillway_library(protocol spillway_env ${GCRYPT})
