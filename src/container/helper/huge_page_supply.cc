#include "container/helper/huge_page_supply.h"

#include <sys/mman.h>

namespace spillway {
namespace {

constexpr Duration kRetryHugePagesAfter = 1s;
constexpr int kCollapseAdvice = 25;  // Debian 12's headers predate it.

}  // namespace

// There is no call that asks this. But a move onto a page that is mapped always fails, and the
// kernel objects to a source without a page table before it looks at the destination.
Result<bool> HugePageSupply::lacks_page_table(const Userfaultfd& uffd, uintptr_t page) {
  if (!registered_) {
    TRY(uffd.register_missing_only(Range::of_pages(helper_.mapped_page(), 1)));
    registered_ = true;
  }
  const Status moved = helper_.move_exactly({Range::of_pages(page, 1), helper_.mapped_page()});
  if (moved || moved.error().code != ENOENT) {
    return moved || moved.error().code == EEXIST ? Result<bool>(false) : moved.error();
  }
  if (!accessible_) {
    const Range all{helper_.huge_page_area(0).start,
                    helper_.huge_page_area(Helper::kHugePageAreas - 1).end};
    TRY(helper_.unlock_staging());
    TRY(helper_.advise(std::array{all}, MADV_HUGEPAGE));
    TRY(helper_.protect(all, PROT_READ | PROT_WRITE));
    accessible_ = true;
  }
  return true;
}

// Writing one byte has this thread clear the page, so several can at once, and the helper is free.
std::optional<size_t> HugePageSupply::make(Duration patience) {
  size_t area = 0;
  while (!take(area, State::kLeftOver) && !take(area, State::kEmpty)) {
    if (++area == states_.size()) {
      return std::nullopt;
    }
  }
  const Range range = helper_.huge_page_area(area);
  (void)write_memory(helper_.id(), range.start, std::array{std::byte{0}});
  if (holds_huge_page(range)) {
    return area;
  }
  // A small page has left a page table. Before Linux 6.14, only a collapse gets rid of that.
  if (const std::unique_lock reservation(helper_, patience);
      reservation && helper_.advise(std::array{range}, kCollapseAdvice) && holds_huge_page(range)) {
    return area;
  }
  retry_at_ = monotonic_now() + kRetryHugePagesAfter;
  give_back(area, false);
  return std::nullopt;
}

void HugePageSupply::give_back(size_t area, bool emptied) {
  states_[area] = emptied ? State::kEmpty : State::kLeftOver;
}

void HugePageSupply::free_leftovers() {
  for (size_t area = 0; area < states_.size(); ++area) {
    if (take(area, State::kLeftOver)) {
      (void)helper_.advise(std::array{helper_.huge_page_area(area)}, MADV_DONTNEED);
      give_back(area, true);
    }
  }
}

bool HugePageSupply::take(size_t area, State expected) {
  return states_[area].compare_exchange_strong(expected, State::kInUse);
}

bool HugePageSupply::holds_huge_page(Range area) const {
  bool huge = false;
  view_.scan(area, [&](Range, Residence residence) { huge = residence == Residence::kHugePages; });
  return huge;
}

}  // namespace spillway
