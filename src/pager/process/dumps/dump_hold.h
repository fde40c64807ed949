#pragma once

#include <sys/types.h>

#include <cstdint>
#include <ctime>
#include <optional>

// Holding a thread that dumps core on its way out, where it still has its memory and its working
// directory, and its parent has not heard of its death. Both calls must come from one thread, whose
// exit ends the hold.
namespace spillway {

struct HeldDump {
  pid_t thread = 0;
  pid_t process = 0;
  uint64_t instruction_pointer = 0;
  uint64_t stack_pointer = 0;
  time_t written_at = 0;
};

// The name of each thread of the pager's that holds a dump.
constexpr const char* kDumpHolder = "core-repair";

// False if the thread has gone, or somebody else traces it.
bool seize_dying_thread(pid_t thread);
// Waits for the kernel to finish. Nothing if it wrote no core, or the thread was seized too late.
std::optional<HeldDump> await_dump(pid_t thread, pid_t process);

}  // namespace spillway
