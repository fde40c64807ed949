#include "pager/eviction/sweep.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

namespace spillway::pager {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr Duration kQuietPatience = 20ms;
constexpr uint64_t kSmallestStack = 64 * kKiB;

// The record of a thread too new to be among the ExitPages lies at the top of its stack.
bool is_thread_stack(const Mapping& mapping, const MemoryView& view) {
  if (mapping.range.bytes() < kSmallestStack) {
    return false;
  }
  const auto below = view.mapping_from(mapping.range.start - 1);
  return below && below->range.end == mapping.range.start && below->protection == PROT_NONE;
}

}  // namespace

Sweep::Sweep(Services& services, const Victim& victim, const Foothold& foothold, const Lane& lane)
    : services_(services),
      space_(*victim.space),
      foothold_(foothold),
      base_(victim.base),
      thorough_(victim.thorough()),
      sample_(victim.extent == Victim::Extent::kSample),
      lane_(lane),
      kept_(services.exit_pages.in_region(space_.process(), *foothold.helper, base_)) {}

Sweep::Outcome Sweep::run() {
  if (!look()) {
    return {};
  }
  look_at_mappings();
  foothold_.view.find_shared(region_range(base_),
                             [&](uintptr_t page) { shared_.add(index_in_region(page)); });
  shared_ &= resident_;
  const bool held = thorough_ && !((guarded_ | doomed_) & resident_).empty() && hold_still();
  const PageSet awkward =
      (held ? PageSet() : guarded_ | doomed_) | (thorough_ ? PageSet() : shared_);
  kept_ |= awkward;

  const PageSet chosen = choose();
  // The kernel moves pages only between mappings that are both writable, and alike.
  std::erase_if(guarded_mappings_, [&](const Mapping& mapping) {
    return (chosen & PageSet::within(base_, mapping.range)).empty() ||
           !foothold_.helper->protect(mapping.range, kReadWrite);
  });
  const PageSet evicted = evict(chosen);
  for (const Mapping& mapping : guarded_mappings_) {
    const Status restored = foothold_.helper->protect(mapping.range, mapping.protection);
    CHECK(restored || !foothold_.helper->alive() || restored.error().code == ESRCH);
  }
  spdlog::trace(
      "{} {:#x} of process {}{}: {} resident, {} shared, {} guarded, {} doomed, {} chosen, {} "
      "evicted",
      sample_ ? "sampled" : "swept", base_, space_.process(),
      held        ? " (held)"
      : thorough_ ? " (thorough)"
                  : "",
      resident_.size(), shared_.size(), (guarded_ & resident_).size(), doomed_.size(),
      chosen.size(), evicted.size());
  remember((mapped_ - resident_) | (resident_ & kept_) | (chosen - evicted));
  return {evicted.size(), !(evicted & shared_).empty()};
}

// Brings the region's hints up to date. False if there is nothing to evict.
bool Sweep::look() {
  const std::shared_lock layout(space_.layout_lock());
  Region* region = space_.map().find(base_);
  if (region == nullptr) {
    return false;
  }
  const std::lock_guard lock(*region);
  mapped_ = {};
  resident_ = {};
  foothold_.view.scan(region_range(base_), [&](Range run, Residence residence) {
    mapped_ |= PageSet::within(base_, run);
    if (residence != Residence::kZeroPage) {
      resident_ |= PageSet::within(base_, run);
    }
  });
  // While a mapping is moving, its pages are not where the map has them.
  if (!space_.layout_is_changing()) {
    region->set_mapped(mapped_);
  }
  doomed_ = region->discard_pending() & mapped_;
  if (resident_.empty()) {
    region->heat.awkward_pages = 0;
    // This counts as a sweep, or a region of zero pages could stay the best victim for ever.
    region->heat.sweep({}, region->out(), monotonic_now());
  }
  return !resident_.empty();
}

void Sweep::look_at_mappings() {
  guarded_ = {};
  guarded_mappings_.clear();
  PageSet pageable;
  for (size_t page = resident_.next(0); page < kRegionPages;) {
    const auto mapping = foothold_.view.mapping_from(base_ + page * kPageSize);
    const Range piece = mapping ? mapping->range & region_range(base_) : Range();
    if (piece.empty()) {
      break;
    }
    page = resident_.next((piece.end - base_) / kPageSize);
    if (!space_.pageable(*mapping, foothold_)) {
      continue;
    }
    pageable |= PageSet::within(base_, piece);
    if (mapping->protection != kReadWrite) {
      guarded_ |= PageSet::within(base_, piece);
      guarded_mappings_.push_back({piece, mapping->protection});
    } else if (piece.end == mapping->range.end && is_thread_stack(*mapping, foothold_.view)) {
      kept_.add(index_in_region(piece.end - 1));
    }
  }
  kept_ |= ~pageable;
}

// With the program still, every madvise() that we have heard of is complete, and a mapping's
// protection can be changed and changed back unseen.
bool Sweep::hold_still() {
  hold_.emplace(space_.hold_still());
  if (!hold_->wait_until_quiet(kQuietPatience)) {
    hold_.reset();
    return false;
  }
  {
    const std::lock_guard lock(space_);
    space_.map().for_each(kUserAddresses, [](uintptr_t, Region& region) {
      if (!region.discard_pending().empty()) {
        region.end_pending_discards();
        region.heat.awkward_pages = 0;
      }
    });
  }
  look();
  look_at_mappings();
  return true;
}

PageSet Sweep::choose() {
  const Instant now = monotonic_now();
  const PageSet eligible = resident_ - kept_;
  const PageSet idle = eligible - space_.policies.being_walked(base_, now);
  const std::shared_lock layout(space_.layout_lock());
  Region* region = space_.map().find(base_);
  if (region == nullptr || (eligible.empty() && !thorough_)) {
    return {};
  }
  const std::lock_guard lock(*region);
  return sample_ ? region->heat.sample(idle, region->out(), now)
                 : region->heat.sweep(idle, region->out(), now);
}

PageSet Sweep::evict(const PageSet& pages) {
  const auto depart = [&](const PageSet& some, Departure::Grain grain) {
    return Departure(services_, space_, foothold_, base_, lane_).run(some, grain);
  };
  PageSet left = pages;
  if (!(left - shared_).empty()) {
    left -= depart(left - shared_, Departure::Grain::kRuns);
  }
  if (left.empty()) {
    return pages;
  }
  // A page that has been through a fork cannot move until it has been written to. Whatever still
  // refuses after that is locked, or pinned for I/O.
  const PageSet stubborn = left & (look() ? resident_ - doomed_ : PageSet());
  (void)foothold_.helper->unlock_staging();
  (void)foothold_.helper->empty_staging(lane_.number);
  (void)foothold_.helper->advise(stubborn.runs(base_), MADV_POPULATE_WRITE);
  for (const auto grain : {Departure::Grain::kRuns, Departure::Grain::kSinglePages}) {
    if (!(left & stubborn).empty()) {
      left -= depart(left & stubborn, grain);
    }
  }
  return pages - left;
}

void Sweep::remember(const PageSet& left_behind) {
  const std::shared_lock layout(space_.layout_lock());
  if (Region* region = space_.map().find(base_)) {
    const std::lock_guard lock(*region);
    if (thorough_ || region->heat.awkward_pages == 0) {
      region->heat.awkward_since = monotonic_now();
    }
    region->heat.awkward_pages = left_behind.size();
  }
}

}  // namespace spillway::pager
