find_package(CLI11 REQUIRED)

# Apart, because the benchmarks' tools parse their arguments the same way.
add_library(spillway_command STATIC command.cc)
target_link_libraries(spillway_command PUBLIC spillway_control PRIVATE CLI11::CLI11)
target_compile_definitions(spillway_command PRIVATE SPILLWAY_VERSION="${PROJECT_VERSION}")

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(REMOVE_ITEM sources ${CMAKE_CURRENT_SOURCE_DIR}/command.cc)
get_property(libraries GLOBAL PROPERTY SPILLWAY_LIBRARIES)
add_library(spillway_cli OBJECT ${sources})
target_link_libraries(spillway_cli PUBLIC ${libraries} spillway_command)
use_precompiled_header(spillway_cli)
compile_by_folder(spillway_cli)

add_executable(spillway)
target_link_libraries(spillway PRIVATE spillway_cli)
