#include "pager/eviction/unpageable_memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/size.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr Duration kSampleEvery = 250ms;
constexpr Duration kLookAgainAfterScan = 10ms;
constexpr int kRestPerSample = 100;
constexpr uint64_t kLeastWorthEvicting = 4 * kMiB;

// The resident pages of the mappings that cannot be evicted from for their protection.
uint64_t unwritable_pages(const MemoryView& view) {
  uint64_t pages = 0;
  for (auto mapping = view.mapping_from(0); mapping;
       mapping = view.mapping_from(mapping->range.end)) {
    if (mapping->anonymous && (mapping->protection & PROT_WRITE) == 0) {
      view.scan(mapping->range, [&](Range run, Residence residence) {
        pages += residence == Residence::kZeroPage ? 0 : run.pages();
      });
    }
  }
  return pages;
}

}  // namespace

// New memory looks unpageable until the scanner has found it, and that is just when the whole
// reserve is needed. So the least of several samples counts, and none is taken while the scanner
// expects to find more, unless it could end a belief that is already held.
void UnpageableMemory::review(const MemoryBudget::Reading& reading) {
  const Instant now = monotonic_now();
  if (now < next_sample_at_) {
    return;
  }
  if (std::ranges::min(samples_) == 0 && !only_unwritable_is_left_ && budget_.expects_victims()) {
    next_sample_at_ = now + kLookAgainAfterScan;
    return;
  }
  const Duration used_before = thread_cpu_time();
  const int64_t bytes = sample(reading);
  std::shift_left(samples_.begin(), samples_.end(), 1);
  samples_.back() = bytes > reading.limit / 2 ? bytes : 0;
  budget_.set_unpageable(std::ranges::min(samples_));
  next_sample_at_ =
      now + std::max(kSampleEvery, kRestPerSample * (thread_cpu_time() - used_before));
}

// It errs on the low side: each of the bounds on what is pageable may count too much.
int64_t UnpageableMemory::sample(const MemoryBudget::Reading& reading) {
  uint64_t pages = 0;
  uint64_t unwritable = 0;  // A page that forked processes share counts once for each.
  uint64_t surely_unwritable = 0;
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    const auto injected = space->process().injected();
    if (!injected || !injected->helper->alive()) {
      continue;
    }
    if (injected->helper->is_held_up()) {
      only_unwritable_is_left_ = false;
      return 0;  // Its pages can leave later, and its regions may be locked until then.
    }
    uint64_t own = 0;
    uint64_t left_behind = 0;
    space->for_each_region([&](uintptr_t, const Region& region) {
      own += (region.resident() | region.discard_pending()).size();
      left_behind += region.heat.costly_pages;
    });
    const bool is_worth_a_walk = left_behind > own / 4;
    const uint64_t own_unwritable = is_worth_a_walk ? unwritable_pages(injected->view) : 0;
    pages += minus_or_zero(own, own_unwritable);
    unwritable += own_unwritable * kPageSize;
    surely_unwritable = std::max(surely_unwritable, own_unwritable * kPageSize);
  }
  const MemoryBreakdown& kinds = reading.breakdown;
  const uint64_t pageable =
      std::min(pages * kPageSize, minus_or_zero(kinds.anonymous, surely_unwritable)) +
      minus_or_zero(kinds.shared, reading.unpageable_shared);
  only_unwritable_is_left_ =
      std::cmp_greater(unwritable, reading.limit / 4) && pageable < kLeastWorthEvicting;
  return reading.limit - reading.free - static_cast<int64_t>(std::min(pageable, kinds.unlocked));
}

}  // namespace spillway::pager
