find_library(ISAL isal REQUIRED)
spillway_library(volume spillway_protocol ${ISAL})
