find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
get_property(libraries GLOBAL PROPERTY SPILLWAY_LIBRARIES)
add_executable(spillway ${sources})
target_link_libraries(spillway PRIVATE ${libraries} CLI11::CLI11)
target_compile_definitions(spillway PRIVATE SPILLWAY_VERSION="${PROJECT_VERSION}")
