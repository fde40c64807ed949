cmake_minimum_required(VERSION 3.25)
project(spillway VERSION 0.1.0 LANGUAGES C CXX ASM)

include(cmake/settings.cmake)

# Each folder depends only on those above it.
add_subdirectory(src/base)
add_subdirectory(src/env)
add_subdirectory(src/os)
add_subdirectory(src/protocol)
add_subdirectory(src/donor)
add_subdirectory(src/volume)
add_subdirectory(src/membership)
add_subdirectory(src/control)
add_subdirectory(src/borrower)
add_subdirectory(src/nbd)
add_subdirectory(src/agent)
add_subdirectory(src/cluster)
add_subdirectory(src/cli)

add_subdirectory(bench/tools)
add_subdirectory(sim/world)
add_subdirectory(tests/unit)
add_subdirectory(tests/pager/programs)
