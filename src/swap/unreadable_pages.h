#pragma once

#include <atomic>

#include "os/event_loop.h"

namespace spillway::swap {

// With a fault the kernel also reads the slots around, whoever owns them, and one lost page fails
// the whole request. So for as long as any area has pages that it cannot read, this keeps
// vm.page-cluster at 0, and marks in the folder. See journal/bug-363-merged-reads.md.
class UnreadablePages {
 public:
  // The work is done on the thread of `loop`, which must not turn once this has been destroyed.
  explicit UnreadablePages(EventLoop& loop);

  // Any thread may call, and none waits. `area` is under 32.
  void note(uint32_t area, bool has_lost, bool has_unreachable);

 private:
  void apply() const;

  EventLoop& loop_;
  // A bit for each area.
  std::atomic<uint32_t> with_lost_ = 0;
  std::atomic<uint32_t> with_unreachable_ = 0;
};

}  // namespace spillway::swap
