find_library(GCRYPT gcrypt REQUIRED)
find_library(CRYPTO crypto REQUIRED)
spillway_library(protocol spillway_env ${GCRYPT} ${CRYPTO})
