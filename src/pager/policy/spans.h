#pragma once

#include <algorithm>
#include <array>

#include "base/size.h"

namespace spillway::pager {

// Learns whether a program's records tend to run over into the next page. If they do, that page
// had better come along with the one that faulted: it adds a tenth to the wait, not a second one.
class Spans {
 public:
  // Every fault on a page that is out.
  void note_fault(uintptr_t page) {
    if (auto* trial = std::ranges::find(left_out_, page); trial != left_out_.end()) {
      *trial = 0;
      credit_ = std::min(credit_ + kPagesPerFault, kMostCredit);
    }
  }

  // For a lone fault whose next page is out too. Now and then the answer is no even so, or there
  // would be no learning that the habit has ended.
  bool should_fetch_next(uintptr_t page) {
    if (credit_ > kMostCredit / 2 && ++answers_ % kAnswersPerTrial != 0) {
      return true;
    }
    left_out_[trials_++ % left_out_.size()] = page + kPageSize;
    credit_ = std::max(credit_ - 1, 0);
    return false;
  }

 private:
  static constexpr int kPagesPerFault = 6;
  static constexpr int kMostCredit = 64;
  static constexpr unsigned kAnswersPerTrial = 16;

  std::array<uintptr_t, 8> left_out_{};
  unsigned trials_ = 0;
  unsigned answers_ = 0;
  int credit_ = 0;
};

}  // namespace spillway::pager
