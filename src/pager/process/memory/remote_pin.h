#pragma once

#include <functional>
#include <future>
#include <memory>

#include "pager/process/memory/userfaultfd.h"

namespace spillway {

// Keeps the kernel from reclaiming some pages of another process, for as long as it exists. There
// is no call for that, but process_vm_readv() pins its source before it copies, so this is such a
// read, stalled on a destination that is missing.
class RemotePin {
 public:
  // At most 2 MiB. Holes are filled with the zero page, or by the pager if the range is registered
  // with its userfaultfd, and then this waits for the pager.
  static Result<RemotePin> take(pid_t thread, Range range);

  // A stalled read cannot stop, and no parent hears of a stop until every thread has. So this calls
  // `stop` only if there is no pin, and lets none be taken meanwhile. Returns whether it did.
  static bool while_there_is_none(const std::function<void()>& stop);

 private:
  // Also strikes the pin from the count.
  struct Unmap {
    void operator()(void* page) const;
  };

  RemotePin() = default;

  // These are destroyed from the last to the first: closing the userfaultfd lets the read end.
  std::unique_ptr<void, Unmap> destination_;
  std::future<void> read_;
  Userfaultfd stall_{Fd()};
};

}  // namespace spillway
