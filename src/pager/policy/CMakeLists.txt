file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(spillway_policy STATIC ${sources})
target_include_directories(spillway_policy INTERFACE ${PROJECT_SOURCE_DIR}/src)
use_precompiled_header(spillway_policy)
compile_by_folder(spillway_policy)

# The policy must run without a process to page. So it links nothing of Spillway, and is compiled
# with only these plain types on its include path.
set(includes ${CMAKE_CURRENT_BINARY_DIR}/include)
foreach(visible base container/range.h pager/process/memory/fault_sample.h
                pager/pages/page_set.h pager/policy)
  get_filename_component(folder ${includes}/${visible} DIRECTORY)
  file(MAKE_DIRECTORY ${folder})
  file(CREATE_LINK ${PROJECT_SOURCE_DIR}/src/${visible} ${includes}/${visible} SYMBOLIC)
endforeach()
target_include_directories(spillway_policy PRIVATE ${includes})
