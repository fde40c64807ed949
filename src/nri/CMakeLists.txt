find_package(Protobuf REQUIRED)

# Apart, since generated code is not held to our warnings.
protobuf_generate_cpp(generated_sources generated_headers messages.proto)
add_library(spillway_nri_messages STATIC ${generated_sources})
target_compile_options(spillway_nri_messages PRIVATE -w)
target_include_directories(spillway_nri_messages SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/..)
target_link_libraries(spillway_nri_messages PUBLIC protobuf::libprotobuf-lite)

spillway_library(nri spillway_container spillway_control spillway_nri_messages)
