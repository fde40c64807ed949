# Only the tests need GoogleTest, so the program still builds without it.
find_package(GTest)
if(NOT TARGET GTest::gmock_main)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS support/*.cc)
add_library(test_support STATIC ${sources})
target_include_directories(test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(test_support PUBLIC spillway_donor spillway_volume spillway_world GTest::gtest)
compile_by_folder(test_support)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
get_property(libraries GLOBAL PROPERTY SPILLWAY_LIBRARIES)
add_executable(unit_tests ${sources})
target_link_libraries(unit_tests PRIVATE ${libraries} test_support GTest::gmock_main)
use_precompiled_header(unit_tests)
compile_by_folder(unit_tests)
