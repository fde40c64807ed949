#pragma once

#include <sys/types.h>

#include "base/result.h"

// Reasons why a process cannot be paged, as far as /proc shows them. Nothing here stops or changes
// the process. An error's message speaks of the process as "it", and gives the remedy if there is
// one.
namespace spillway::obstacles {

Status check_page_tables_unread(pid_t thread);
// Such a thread can make no other, unless it may enter its own namespace again.
bool has_changed_pid_namespace(pid_t thread);
Status check_pid_namespace(pid_t thread);
Status check_not_strict(pid_t thread);
// For a process that has not been given the filter of call_ban.h.
Status check_memory_unshared(pid_t thread);
Status check_no_userfaultfd(pid_t thread);
Status check_no_visible_ring(pid_t thread);

Error changed_pid_namespace();
Error own_userfaultfd();
// `how` completes "it ... an io_uring".
Error ring_in_the_way(std::string_view how);
Error no_room_for_a_thread();
Error no_room_to_lock();
Error differing_filters();

}  // namespace spillway::obstacles
