# Only the tests need GoogleTest, so the program still builds without it.
find_package(GTest)
if(NOT TARGET GTest::gmock_main)
  return()
endif()

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
get_property(libraries GLOBAL PROPERTY SPILLWAY_LIBRARIES)
add_executable(unit_tests ${sources})
target_include_directories(unit_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(unit_tests PRIVATE ${libraries} spillway_world GTest::gmock_main)
target_precompile_headers(unit_tests PRIVATE <gmock/gmock.h> <gtest/gtest.h>)
