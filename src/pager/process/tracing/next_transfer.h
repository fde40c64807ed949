#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <optional>

#include "pager/process/tracing/open_file.h"
#include "pager/process/tracing/registers.h"
#include "pager/process/tracing/tracee.h"

namespace spillway {

// A call that does the next part of what a transfer has left undone.
struct NextTransfer {
  SystemCall call;
  // What it goes through, and so may wait for. Nothing for a call that takes no descriptor.
  std::optional<OpenFile> file;
  OpenFile::Direction direction = OpenFile::Direction::kRead;
  // A count of 32 bits in the program's memory to which its result is added. If zero, that is added
  // to the original's result.
  uintptr_t count_address = 0;
  // It is the same call again, whose result takes the place of the first.
  bool replaces_result = false;
};

// `call` has returned, with its count so far. Gives nothing unless Linux would have gone on with
// it, had no signal been pending.
std::optional<NextTransfer> next_transfer(pid_t thread, const Registers& call);

// For a message that has been received: whether more than bytes can have come with it.
bool may_have_received_control(const msghdr& message);

// Reads what a call's argument points to, though that may have been evicted while the call slept.
// For the tracer, so it gives up soon.
bool read_arguments(pid_t thread, uintptr_t address, std::span<std::byte> into);

}  // namespace spillway
