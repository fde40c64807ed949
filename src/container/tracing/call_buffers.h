#pragma once

#include <sys/types.h>

#include <vector>

#include "container/range.h"

// A thread that waits for a disk stops only when its call has ended, and may copy much until then.
namespace spillway {

struct CallBuffer {
  Range range = kUserAddresses;
  bool is_only_read = false;

  // Whether the call could meet that protection there, and fail for it.
  bool is_barred_by(Range mapping, int protection) const;
};

// What the thread's call may yet copy to or from. That is all memory if the thread is running.
std::vector<CallBuffer> buffers_of_call(pid_t thread);

}  // namespace spillway
