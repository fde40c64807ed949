#pragma once

#include <sys/types.h>

#include <optional>

#include "pager/process/tracing/registers.h"

// Stopping a thread disturbs the system call that it is in. Most calls restart by themselves, but
// some fail with EINTR or get their whole timeout again. These functions undo that. For the calls
// that return half done, see remainder.h.
namespace spillway {

constexpr long kRestartWithTimeLeft = -516;   // The kernel's ERESTART_RESTARTBLOCK.
constexpr long kRestartUnlessHandled = -514;  // Its ERESTARTNOHAND.
constexpr long kRestartAlways = -513;         // Its ERESTARTNOINTR.
constexpr long kRestartIfAsked = -512;        // Its ERESTARTSYS.

// Makes a call start again that failed with EINTR, unless a signal handler is about to run; or
// that failed for want of memory, which the stop may have been made to find.
// Returns whether it changed the registers.
bool restart_if_interrupted(pid_t thread, Registers& stopped);

// To restart a call, the kernel puts its number back where the result goes, and steps back to the
// instruction. A thread can be stopped again just then, and the number is no count of bytes.
bool is_about_to_restart(pid_t thread, const Registers& call);

// For a transfer that is to return its count as it is. The next stop may come before the thread has
// left the kernel, and would go on with it. Returns whether it changed the registers.
bool make_count_final(Registers& stopped);

// Whether a call with this result did nothing, because of a signal or a stop.
bool means_interrupted(long result);

// The address of the priority-inheriting mutex that such a call waits for, or will go on to.
std::optional<uintptr_t> mutex_awaited_by(long call, const std::array<uint64_t, 6>& arguments);
// The same for a wait that a signal has interrupted, if the thread is in the handler now.
std::optional<uintptr_t> mutex_awaited_after_handler(pid_t thread, uintptr_t stack);

}  // namespace spillway
