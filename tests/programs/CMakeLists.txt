# Self-checking programs that tests run under a limit. They know nothing of Spillway.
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
test_program(fault_timer fault_timer.cc)
test_program(rounds rounds.cc)

foreach(program count_faults flip_link nbd_attach)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE program_kit)
endforeach()

add_executable(leak_checked leak_checked.cc)
target_link_options(leak_checked PRIVATE -fsanitize=leak)
