#pragma once

#include <atomic>

#include "os/event_loop.h"

namespace spillway::swap {

// With a fault the kernel also reads the slots around, whoever owns them, and one lost page fails
// the whole request. So for as long as any area has pages that it cannot read, this keeps
// vm.page-cluster at 0, and a mark in the folder. See journal/bug-363-merged-reads.md.
class UnreadablePages {
 public:
  // The work is done on the thread of `loop`, which must not turn once this has been destroyed.
  explicit UnreadablePages(EventLoop& loop);

  // Any thread may call, and none waits. `area` is under 32.
  void note(uint32_t area, bool has_any);

 private:
  void apply() const;

  EventLoop& loop_;
  std::atomic<uint32_t> troubled_areas_ = 0;  // A bit for each.
};

}  // namespace spillway::swap
