#pragma once

#include <sys/types.h>

#include <array>

#include "base/clock.h"
#include "pager/pages/page_set.h"

namespace spillway::pager {

// A thread that steps over pages at a fixed distance, as down a column of a matrix. It is read
// ahead of as a stream is: each window leaves out its first page, whose fault sends for the next.
struct Stride {
  uintptr_t position = 0;  // The byte of the latest fault.
  intptr_t step = 0;       // In bytes: rows are seldom whole pages.
  uintptr_t frontier = 0;  // The first step that has not been sent for.
  uintptr_t marker = 0;
  size_t window = 0;  // In missing pages.
};

// Picks the strides out of one address space's faults, thread by thread.
class Strides {
 public:
  struct Advice {
    Stride* stride = nullptr;
    bool send_window = false;  // If so, the caller sends for it, and moves marker and frontier.
  };

  Advice note_fault(pid_t thread, uintptr_t address, bool on_its_way, Instant now);
  // The last of that thread's faults belonged to no stride and no stream, so it may begin one.
  void note_alone(pid_t thread, uintptr_t address);

  // The pages of a region that lie on some stride. The next column is usually in the same ones.
  PageSet being_walked(uintptr_t base, Instant now) const;

 private:
  struct Walker {
    Stride stride;
    Instant fitted_at{};
    unsigned strays = 0;  // Faults since one fitted the stride.
    uintptr_t last_alone = 0;
    intptr_t last_step = 0;
    unsigned repeats = 0;
  };

  Walker& walker_of(pid_t thread) {
    return walkers_[static_cast<size_t>(thread) % walkers_.size()];
  }

  std::array<Walker, 32> walkers_{};
};

}  // namespace spillway::pager
