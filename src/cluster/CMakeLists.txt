spillway_library(cluster spillway_os OpenSSL::Crypto)
