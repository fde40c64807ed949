#pragma once

#include <sys/types.h>

#include <span>

#include "base/result.h"
#include "container/range.h"
#include "os/fd.h"

namespace spillway {

// One thread of a container. A container can end any of its threads at any moment, and the id may
// then go to another container's. So nothing that was got by the id is believed unless the thread
// is seen to live afterwards. Thread-safe.
class ThreadHandle {
 public:
  ThreadHandle() = default;
  // The caller must then confirm that `id` still names the thread that it meant.
  static Result<ThreadHandle> open(pid_t id);

  pid_t id() const { return id_; }
  // Readable once the thread has exited.
  const Fd& fd() const { return pidfd_; }
  // If it does after a use of id(), that use reached this thread.
  bool lives() const;

  // The error's code is ESRCH if the thread has exited.
  Status read(uintptr_t address, std::span<std::byte> into) const;
  Status gather(std::span<const Range> ranges, std::byte* into) const;
  // A copy of one of its descriptors.
  Result<Fd> borrow_descriptor(int descriptor) const;

 private:
  pid_t id_ = 0;
  Fd pidfd_;
};

}  // namespace spillway
