# Self-checking programs that the pager's tests run under a limit. They know nothing of Spillway.
if(SPILLWAY_SANITIZE)
  return() # A sanitizer's shadow memory would become the subject of every test.
endif()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/programs)

add_library(program_kit STATIC kit/expect.cc kit/pages.cc kit/ring.cc kit/system.cc)
target_include_directories(program_kit PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(program_kit PUBLIC fmt::fmt-header-only Threads::Threads)
compile_by_folder(program_kit)

# test_program(NAME SOURCE...): builds NAME and, linked statically, NAME_static.
function(test_program name)
  add_library(${name}_objects OBJECT ${ARGN})
  target_link_libraries(${name}_objects PUBLIC program_kit)
  compile_by_folder(${name}_objects)
  foreach(program ${name} ${name}_static)
    add_executable(${program})
    target_link_libraries(${program} PRIVATE ${name}_objects)
  endforeach()
  target_link_options(${name}_static PRIVATE -static)
endfunction()

file(GLOB hazard_sources CONFIGURE_DEPENDS hazards/*.cc)
file(GLOB model_sources CONFIGURE_DEPENDS model/*.cc)
test_program(hazards ${hazard_sources})
test_program(model ${model_sources})
# Written as hazards are, but each needs something of its test, or a program without static data.
file(GLOB scene_sources CONFIGURE_DEPENDS scenes/*.cc)
add_executable(scenes hazards/main.cc ${scene_sources})
target_link_libraries(scenes PRIVATE program_kit)
compile_by_folder(scenes)
test_program(puppet puppet.cc)
test_program(hostile hostile.cc)
test_program(old_kernel old_kernel.cc)
test_program(fault_timer fault_timer.cc)
test_program(rounds rounds.cc)

add_executable(small_locker small_locker.cc)
target_link_libraries(small_locker PRIVATE program_kit -static)

add_executable(count_faults count_faults.cc)
target_link_libraries(count_faults PRIVATE program_kit)

foreach(program beside_fuse nbd_attach ring_advice spliced)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE program_kit)
endforeach()

foreach(preload crowded_host slow_core_search slow_scanning faulty_userfaultfd late_seizing paused_by_a_crash
        seizing_a_crash awkward_stops slow_counting slow_listing stale_listing spinning_scan
        slow_limit_writes slow_marking slow_moving slow_naming slow_punching slow_reading)
  add_library(${preload} MODULE ${preload}.cc)
  set_target_properties(${preload} PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

# Each shows one way in which a program could misuse its pager.
file(GLOB attacks CONFIGURE_DEPENDS attacks/*.c)
foreach(source ${attacks})
  get_filename_component(program ${source} NAME_WE)
  add_executable(${program} ${source})
  target_compile_options(${program} PRIVATE -Wno-unused-parameter)
  target_link_libraries(${program} PRIVATE Threads::Threads -static)
endforeach()

add_executable(leak_checked leak_checked.cc)
target_link_options(leak_checked PRIVATE -fsanitize=leak)
