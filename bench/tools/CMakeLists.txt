file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(spillway_bench ${sources})
target_link_libraries(spillway_bench PRIVATE spillway_block spillway_borrower spillway_command)
use_precompiled_header(spillway_bench)
compile_by_folder(spillway_bench)

# These two use nothing of Spillway: one is what it is compared with, the other is what it pages.
foreach(program bare_workers bulk_job)
  add_executable(${program} bulk/${program}.cc)
  target_link_libraries(${program} PRIVATE fmt::fmt-header-only Threads::Threads)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/programs)
endforeach()
target_link_libraries(bare_workers PRIVATE gcrypt)
