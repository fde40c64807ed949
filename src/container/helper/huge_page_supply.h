#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "container/helper/helper.h"
#include "container/memory/memory_view.h"
#include "container/memory/userfaultfd.h"

namespace spillway {

// Makes huge pages of zeros inside another process, for its helper to move into place. UFFDIO_COPY
// only makes small ones. Thread-safe.
class HugePageSupply {
 public:
  HugePageSupply(Helper& helper, const MemoryView& view) : helper_(helper), view_(view) {}

  // False for a while after the kernel has had no huge page to give.
  bool is_available() const { return monotonic_now() > retry_at_.load(); }

  // Whether no page table covers this page, in a mapping that huge pages can be moved to. Moved
  // to where there is one, they are split. It fails with EAGAIN while the layout is changing.
  // Reserve the helper first.
  Result<bool> lacks_page_table(const Userfaultfd& uffd, uintptr_t page);

  // Returns the number of the helper's area that has the new page, which the container pays for.
  // Mostly it needs no helper, and it never waits for it for longer than `patience`.
  std::optional<size_t> make(Duration patience);
  // Says whether the page has been moved away. If not, it is left for free_leftovers().
  void give_back(size_t area, bool emptied);
  // It waits for the helper, if there are any.
  void free_leftovers();

 private:
  enum class State : uint8_t { kEmpty, kInUse, kLeftOver };

  bool take(size_t area, State expected);
  bool holds_huge_page(Range area) const;

  Helper& helper_;
  const MemoryView& view_;
  std::array<std::atomic<State>, Helper::kHugePageAreas> states_{};
  std::atomic<Instant> retry_at_{};

  // These are guarded by the helper's reservation.
  bool registered_ = false;
  bool accessible_ = false;
};

}  // namespace spillway
