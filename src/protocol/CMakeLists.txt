find_library(GCRYPT gcrypt REQUIRED)
find_library(STATIC_OPENSSL libcrypto.a REQUIRED)
spillway_library(protocol spillway_env ${GCRYPT} ${STATIC_OPENSSL})
