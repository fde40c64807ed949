#pragma once

#include <functional>

#include "base/result.h"

namespace spillway {

// Keeps every page that this process has or will have from being swapped out.
Status lock_all_memory();

// From now on no allocation waits for I/O, in the calling thread or in any that it starts.
Status never_wait_for_swap();
// Undoes that, for a thread whose job is to have the kernel swap.
void allow_waiting_for_swap();
// Starts such a thread, detached and with every signal blocked. While it waits for a stalled device
// it cannot be killed, so it shares none of this process's descriptors, or it would keep the next
// process from its sockets. Paths through /proc/self/fd still lead to those.
void start_thread_that_may_wait_for_swap(const char* name, std::function<void()> body);

// The rest of what a process needs to hold its own host's swap: its code is resident, none of its
// allocations waits for I/O, those that its heap cannot serve may use part of the kernel's reserve,
// and the OOM killer spares it. It takes all that it is granted, and reports the first refusal.
// Call it before any thread is started.
Status become_able_to_serve_swap();

}  // namespace spillway
