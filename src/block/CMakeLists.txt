find_library(URING uring REQUIRED)
find_library(NETLINK nl-3 REQUIRED)
find_library(GENERIC_NETLINK nl-genl-3 REQUIRED)
find_path(NETLINK_HEADERS netlink/genl/genl.h PATH_SUFFIXES libnl3 REQUIRED)

spillway_library(block spillway_os ${URING} ${NETLINK} ${GENERIC_NETLINK})
target_include_directories(spillway_block SYSTEM PRIVATE ${NETLINK_HEADERS})
