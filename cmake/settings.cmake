set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

# One build type: optimised, with line tables, and with assertions on.
add_compile_options(-O2 -g1 -Wall -Wextra -Wshadow -Wno-missing-field-initializers -Werror)

# A compiler that collects its garbage less often is 7% quicker, for some 100 MiB more.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:--param=ggc-min-heapsize=524288>)

add_compile_options(-mpopcnt)  # Sets of pages are bitmaps.

# Both this and SPILLWAY_FUZZ find bugs, and are off because they slow the program down; by how much
# was not measured. `make test-sanitized` and `make fuzz` turn them on. See journal/security.md.
set(SPILLWAY_SANITIZE "" CACHE STRING "Passed to -fsanitize=, such as address,undefined or thread")
if(SPILLWAY_SANITIZE)
  # Less optimised, which halves the time to build.
  add_compile_options(-Og -fsanitize=${SPILLWAY_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${SPILLWAY_SANITIZE})
endif()

option(SPILLWAY_FUZZ "Record coverage for libFuzzer. It needs Clang." OFF)
if(SPILLWAY_FUZZ)
  # GCC's warnings are the ones that count.
  add_compile_options(-O2 -w -fsanitize-coverage=inline-8bit-counters,pc-table
                      -fsanitize-coverage-allowlist=${PROJECT_SOURCE_DIR}/tests/fuzz/covered.txt)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)

add_library(spillway_precompiled STATIC cmake/precompiled.cc)
target_precompile_headers(spillway_precompiled PRIVATE cmake/precompiled.h)
target_link_libraries(spillway_precompiled PUBLIC fmt::fmt spdlog::spdlog)

# Most of a file's time goes on templates that its neighbours instantiate too, so each folder is
# compiled as one unit. Its files must therefore not have private names in common.
function(compile_by_folder target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    get_filename_component(path ${source} ABSOLUTE)
    get_filename_component(folder ${path} DIRECTORY)
    get_filename_component(group ${folder} NAME)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

function(use_precompiled_header target)
  target_precompile_headers(${target} REUSE_FROM spillway_precompiled)
  target_link_libraries(${target} PRIVATE spillway_precompiled)
endfunction()

# spillway_library(NAME DEPENDENCY...): every .cc file under this folder becomes spillway_NAME,
# but for those of the subfolders that have been added as libraries of their own.
function(spillway_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  get_directory_property(subfolders SUBDIRECTORIES)
  foreach(subfolder ${subfolders})
    file(GLOB_RECURSE taken ${subfolder}/*.cc)
    list(REMOVE_ITEM sources ${taken})
  endforeach()
  add_library(spillway_${name} STATIC ${sources})
  target_include_directories(spillway_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(spillway_${name} PUBLIC ${ARGN})
  use_precompiled_header(spillway_${name})
  compile_by_folder(spillway_${name})
  set_property(GLOBAL APPEND PROPERTY SPILLWAY_LIBRARIES spillway_${name})
endfunction()

# planted_bug(NAME PATCH DEPENDENCY...): NAME is the one file that PATCH changes, patched. It is linked
# first, so the linker never takes the original from its library, and src/ needs no switches.
function(planted_bug name patch)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${patch})
  file(STRINGS ${patch} original REGEX "^--- ")
  string(REPLACE "--- a" ${PROJECT_SOURCE_DIR} original ${original})
  get_filename_component(folder ${original} DIRECTORY)
  set_source_files_properties(${original} DIRECTORY ${folder} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  add_custom_command(OUTPUT ${name}.cc COMMAND patch --quiet --output ${name}.cc ${original} ${patch}
                     DEPENDS ${original} ${patch})
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${name}.cc)
  target_link_libraries(${name} PRIVATE ${ARGN})
  use_precompiled_header(${name})
endfunction()
