#include "pager/limit/overhead.h"

#include <fcntl.h>
#include <malloc.h>

#include "base/text.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

// Of the 32 MiB allowed, the other four are for the watchdog and for growth between two reviews.
constexpr uint64_t kOutsideTheLimit = 28 * kMiB;
constexpr uint64_t kPagedOutPerByteOutside = 100;
// Beyond that, making room would only put more out, and so add to the records.
constexpr uint64_t kLimitOverMostCounted = 4;
constexpr Duration kOverheadReviewEvery = 10ms;
constexpr uint64_t kGrowthWorthShrinking = 4 * kMiB;
constexpr Duration kShrinkAgainAfter = 1s;

// A discard leaves its regions behind, since the kernel may not have acted yet.
void drop_empty_regions(PagedSpace& space) {
  constexpr size_t kRegionsAtOnce = 64;
  const auto view = space.process().lasting_view();
  if (!view) {
    return;
  }
  const auto maps_nothing = [&](uintptr_t base) {
    bool mapped = false;
    return view->scan(region_range(base), [&](Range, Residence) { mapped = true; }) && !mapped;
  };
  std::vector<uintptr_t> likely;
  space.for_each_region([&](uintptr_t base, const Region& region) {
    if (region.out().empty()) {
      likely.push_back(base);
    }
  });
  std::erase_if(likely, std::not_fn(maps_nothing));
  for (size_t first = 0; first < likely.size(); first += kRegionsAtOnce) {
    const std::lock_guard lock(space.layout_lock());
    RangeSet empty;
    for (size_t i = first; i < std::min(first + kRegionsAtOnce, likely.size()); ++i) {
      const Region* region = space.map().find(likely[i]);
      if (region != nullptr && (region->out() | region->arriving()).empty() &&
          maps_nothing(likely[i])) {
        empty.append(region_range(likely[i]));
      }
    }
    // While a mapping is moving, its pages are not where the map has them.
    const uint64_t moves = space.process().moves_read();
    space.reader().settle_layout();
    if (space.process().moves_read() == moves) {
      space.map().forget(empty);
    }
  }
}

}  // namespace

Overhead::Overhead(MemoryBudget& budget, const SpaceRegistry& spaces,
                   const EvictionFeedback& feedback)
    : budget_(budget),
      spaces_(spaces),
      feedback_(feedback),
      sizes_(::open("/proc/self/statm", O_RDONLY | O_CLOEXEC)) {}

uint64_t Overhead::resident_bytes() const {
  std::array<char, 64> buffer{};
  (void)!::pread(sizes_.get(), buffer.data(), buffer.size() - 1, 0);
  const std::string_view sizes(buffer.data());
  return to_number(sizes.substr(sizes.find(' ') + 1)) * kPageSize;
}

uint64_t Overhead::allowance() const {
  return kOutsideTheLimit + feedback_.bytes_out / kPagedOutPerByteOutside;
}

void Overhead::review(Instant now) {
  if (now - reviewed_at_ < kOverheadReviewEvery) {
    return;
  }
  reviewed_at_ = now;
  const uint64_t resident = resident_bytes();
  const uint64_t excess = minus_or_zero(resident, allowance());
  budget_.set_overhead(
      static_cast<int64_t>(std::min(excess, budget_.limit() / kLimitOverMostCounted)));
  least_since_shrinking_ = std::min(least_since_shrinking_, resident);
  if (shrinking_.valid()) {
    if (shrinking_.wait_for(0s) == std::future_status::ready) {
      least_since_shrinking_ = shrinking_.get();
      shrunk_at_ = now;
    }
  } else if ((excess > 0 && resident > least_since_shrinking_ + kGrowthWorthShrinking) ||
             (budget_.overhead_beyond_limit() > 0 && now - shrunk_at_ > kShrinkAgainAfter)) {
    shrinking_ = start_task("drop-records", [this] { return shrink(); });
  }
}

// Returns the size beyond which it is worth doing again. Only memory that was in use both before
// and after can get the container killed.
uint64_t Overhead::shrink() {
  const auto in_use = [this] {
    const struct mallinfo2 heap = ::mallinfo2();
    return std::min<uint64_t>(heap.uordblks + heap.hblkhd, resident_bytes());
  };
  const uint64_t before = in_use();
  const uint64_t resident_before = resident_bytes();
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    drop_empty_regions(*space);
  }
  ::malloc_trim(0);
  budget_.set_overhead_beyond_limit(minus_or_zero(
      std::min(before, in_use()), allowance() + budget_.limit() / kLimitOverMostCounted));
  return std::min(resident_before, resident_bytes());
}

}  // namespace spillway::pager
