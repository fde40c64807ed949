#pragma once

#include <sys/types.h>

// The threads that the kernel adds to a process for those of an io_uring's requests that block.
//
// A stop leaves them alone. An interrupted worker fails its request with EINTR, for good, and yet
// goes through its whole queue before it stops. And only the threads that are stopped could add to
// that queue.
namespace spillway {

// False for a ring's polling thread, which submits requests and never blocks in one.
bool is_ring_worker(pid_t thread);

// True also of one that has exited.
bool worker_sleeps_outside_layout_change(pid_t worker);

}  // namespace spillway
