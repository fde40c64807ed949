add_subdirectory(world)

file(GLOB sources CONFIGURE_DEPENDS *.cc cluster/*.cc chaos/*.cc fleet/*.cc)
add_library(spillway_simulator OBJECT ${sources})
target_link_libraries(spillway_simulator
                      PUBLIC spillway_world spillway_donor spillway_volume spillway_command spillway_os)
use_precompiled_header(spillway_simulator)
compile_by_folder(spillway_simulator)

add_executable(spillway_sim)
target_link_libraries(spillway_sim PRIVATE spillway_simulator)

# Each patch in planted/ makes one more simulator, and one more spillway for tests/audit.
add_custom_target(planted_bugs)
file(GLOB patches CONFIGURE_DEPENDS planted/*.patch)
foreach(patch ${patches})
  get_filename_component(bug ${patch} NAME_WE)
  planted_bug(bug_${bug} ${patch} spillway_donor spillway_volume)
  add_executable(planted_${bug} EXCLUDE_FROM_ALL)
  target_link_libraries(planted_${bug} PRIVATE bug_${bug} spillway_simulator)
  add_executable(spillway_with_${bug} EXCLUDE_FROM_ALL)
  target_link_libraries(spillway_with_${bug} PRIVATE bug_${bug} spillway_cli)
  add_dependencies(planted_bugs planted_${bug} spillway_with_${bug})
endforeach()
