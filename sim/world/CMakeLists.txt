file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(spillway_world STATIC ${sources})
target_include_directories(spillway_world PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(spillway_world PUBLIC spillway_env)
