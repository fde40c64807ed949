spillway_library(protocol spillway_env OpenSSL::Crypto)
