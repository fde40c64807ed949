# Programs for this folder's tests in guests.
if(SPILLWAY_SANITIZE)
  return()
endif()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/programs)

add_executable(file_disk file_disk.cc)
target_link_libraries(file_disk PRIVATE spillway_block)

add_executable(growing_table growing_table.cc)
target_link_libraries(growing_table PRIVATE program_kit)

add_executable(hold_folder hold_folder.cc)
target_link_libraries(hold_folder PRIVATE program_kit)

add_executable(near_the_total near_the_total.cc)
target_link_libraries(near_the_total PRIVATE program_kit)

add_executable(page_checker page_checker.cc)
target_link_libraries(page_checker PRIVATE program_kit)

add_executable(read_neighbours read_neighbours.cc)

add_executable(sparse_writer sparse_writer.cc)
target_link_libraries(sparse_writer PRIVATE program_kit)

add_executable(trimmed_buffers trimmed_buffers.cc)
target_link_libraries(trimmed_buffers PRIVATE program_kit)

add_executable(unread_sockets unread_sockets.cc)
target_link_libraries(unread_sockets PRIVATE program_kit)

add_executable(memory_habits memory_habits.cc)
target_link_libraries(memory_habits PRIVATE program_kit)

add_executable(sieve sieve.cc)
target_link_libraries(sieve PRIVATE program_kit)

add_executable(host_habits host_habits.cc)
target_link_libraries(host_habits PRIVATE program_kit)

add_executable(lock_file lock_file.cc)
target_link_libraries(lock_file PRIVATE program_kit)

add_executable(burst burst.cc)
target_link_libraries(burst PRIVATE program_kit)

add_executable(page_out page_out.cc)
target_link_libraries(page_out PRIVATE program_kit)

add_executable(join_rules join_rules.cc)
target_link_libraries(join_rules PRIVATE program_kit spillway_policy)

add_executable(advice_rules advice_rules.cc)
target_link_libraries(advice_rules PRIVATE program_kit spillway_policy)

add_executable(paged_habits paged_habits.cc)
target_link_libraries(paged_habits PRIVATE program_kit spillway_policy)
