#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <optional>

// Stopping a thread disturbs the system call that it is in. Most calls restart by themselves, but
// some fail with EINTR and some return half done. These functions undo that.
namespace spillway {

using Registers = user_regs_struct;

// Makes a call that failed with EINTR start again, unless a signal handler is about to run. A
// wait that stops have already stretched past its timeout times out instead. Returns whether it
// changed the registers.
bool restart_if_interrupted(pid_t thread, Registers& stopped);

// If the thread has just returned from a transfer that would have gone on but for the stop, the
// registers with which it would make the call for the remainder.
std::optional<Registers> remainder_of_transfer(pid_t thread, const Registers& stopped);

// Adds the outcome of that call to the original's.
void add_remainder(Registers& stopped, long result);

}  // namespace spillway
