file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(spillway_bench ${sources})
target_link_libraries(spillway_bench PRIVATE spillway_borrower spillway_command)
use_precompiled_header(spillway_bench)
