#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/size.h"
#include "env/clock.h"

namespace spillway::block {

// Saves what can be saved of a merged read that has failed. After a short answer the loop and ublk
// drivers complete the pages that they have and ask for the rest. So trying again with half the
// length delivers, in the end, all pages that lie before the lost one. NBD has no short answer.
class ShortReads {
 public:
  explicit ShortReads(Clock& clock) : retry_(clock.new_timer([this] { retry(); })) {}

  // Halves `length`, and calls `read_again` in a later turn, since a request's `done` must not
  // submit. Does neither, and returns false, if only one page was left.
  bool shorten(uint32_t& length, std::function<void()> read_again) {
    if (length <= kPageSize) {
      return false;
    }
    length = round_up(length / 2, kPageSize);
    waiting_.push_back(std::move(read_again));
    retry_->set_soon();
    return true;
  }

 private:
  void retry() {
    for (const std::function<void()>& read_again : std::exchange(waiting_, {})) {
      read_again();
    }
  }

  std::vector<std::function<void()>> waiting_;  // No more than the transport has tags.
  std::unique_ptr<Timer> retry_;
};

}  // namespace spillway::block
