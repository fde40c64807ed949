#pragma once

#include <sys/types.h>

#include <cstdint>

// What /proc tells a tracer of a thread that has not stopped.
namespace spillway {

// Whether it sleeps, and not in the middle of changing the memory's layout.
bool sleeps_outside_layout_change(pid_t id);
// Whether it sleeps, and not in the middle of an exec or of making a thread.
bool sleeps_outside_exec(pid_t id);

bool is_io_worker(pid_t id);
// A worker that is interrupted fails with EINTR each request that would wait, for good. It does not
// stop until it has run out of requests.
enum class WorkerState : uint8_t { kInNoRequest, kAsleepInRequest, kBusy };
WorkerState state_of_worker(pid_t id);

// In what a helper would inherit from them.
bool are_alike(pid_t first, pid_t second);

}  // namespace spillway
