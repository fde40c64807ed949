#pragma once

#include "pager/policy/fetch.h"

namespace spillway::pager {

// Follows one thread that steps over pages at a fixed distance, as down a column of a matrix. As
// for a scan, each window leaves out its first page, whose fault sends for the next.
class Strided {
 public:
  // False, with nothing added, if the fault does not lie on the stride.
  bool continue_stride(uintptr_t address, bool on_its_way, Instant now, PageView& view,
                       Fetch& fetch);
  // A fault that continued no pattern may begin a stride.
  void note_stray(uintptr_t address);

  // The pages of a region that lie on the stride. The next column is usually in the same ones.
  PageSet being_walked(uintptr_t base, Instant now) const;

 private:
  void send_window(PageView& view, Fetch& fetch);

  struct Stride {
    uintptr_t position = 0;  // The byte of the latest fault.
    intptr_t step = 0;       // In bytes: rows are seldom whole pages.
    uintptr_t frontier = 0;  // The first step that has not been sent for.
    uintptr_t marker = 0;
    size_t window = 0;  // In missing pages.
    Instant fitted_at{};
    unsigned strays = 0;  // Faults since one fitted.
  } stride_;

  uintptr_t last_stray_ = 0;
  intptr_t last_step_ = 0;
  unsigned repeats_ = 0;
};

}  // namespace spillway::pager
