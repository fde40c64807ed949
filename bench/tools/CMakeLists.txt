file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(spillway_bench ${sources})
target_link_libraries(spillway_bench PRIVATE spillway_block spillway_borrower spillway_command)
use_precompiled_header(spillway_bench)
compile_by_folder(spillway_bench)

# It uses nothing of Spillway, which pages it.
add_executable(bulk_job bulk/bulk_job.cc)
target_link_libraries(bulk_job PRIVATE fmt::fmt-header-only Threads::Threads)
set_target_properties(bulk_job PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/programs)
