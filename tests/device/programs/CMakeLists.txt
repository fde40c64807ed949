add_executable(several_borrowers several_borrowers.cc)
target_link_libraries(several_borrowers PRIVATE spillway_borrower)
use_precompiled_header(several_borrowers)
set_target_properties(several_borrowers PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                   ${CMAKE_BINARY_DIR}/programs)
