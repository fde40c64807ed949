#include "pager/eviction/region_reclaim.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <thread>

namespace spillway::pager {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr Duration kQuietPatience = 20ms;
constexpr int kMostTriesToRestore = 60'000;  // Longer than the LimitMonitor takes to make room.

}  // namespace

RegionReclaim::RegionReclaim(const PageOutPath& path, const Victim& victim,
                             const InjectedContext& injected, const Lane& lane)
    : path_(path),
      space_(*victim.space),
      injected_(injected),
      base_(victim.base),
      thorough_(victim.thorough()),
      sample_(victim.extent == Extent::kSample),
      lane_(lane),
      kept_(path.exit_pages.in_region(space_.process().pid(), injected, base_,
                                      ExitPages::Age::kRecent)) {}

RegionReclaim::Outcome RegionReclaim::run() {
  // The caller may have waited behind a slow page-out, and there may be room by now.
  if (path_.budget.plentiful() || !look()) {
    return {};
  }
  look_at_mappings();
  injected_.view.find_shared(region_range(base_),
                             [&](uintptr_t page) { shared_.add(index_in_region(page)); });
  shared_ &= resident_;
  const bool stopped =
      thorough_ && !((executable_ | discard_pending_) & resident_).empty() && stop_threads();
  if (!stopped && space_.page_table_readers.has_any(space_.process().pid())) {
    stop_.emplace(space_.process().stop_threads());
    stop_->wait_until_quiet(kQuietPatience);
  }
  const PageSet costly =
      (stopped ? PageSet() : executable_ | discard_pending_) | (thorough_ ? PageSet() : shared_);
  kept_ |= costly;
  if (stopped && !executable_mappings_.empty()) {
    keep_what_cannot_be_restored();
  }

  const PageSet chosen = choose();
  // The kernel moves pages only between mappings with the same protection.
  std::erase_if(executable_mappings_, [&](const Mapping& mapping) {
    return (chosen & PageSet::within(base_, mapping.range)).empty();
  });
  for (const Mapping& mapping : executable_mappings_) {
    (void)injected_.helper->protect(mapping.range, kReadWrite);  // Or else its pages stay.
  }
  const PageSet evicted = evict(chosen);
  std::ranges::for_each(executable_mappings_, [this](const Mapping& each) { restore(each); });
  spdlog::trace(
      "{} {:#x} of process {}{}: {} resident, {} shared, {} executable, {} discard pending, {} "
      "chosen, {} "
      "evicted",
      sample_ ? "sampled" : "reclaimed", base_, space_.process().pid(),
      stopped     ? " (stopped)"
      : thorough_ ? " (thorough)"
                  : "",
      resident_.size(), shared_.size(), (executable_ & resident_).size(), discard_pending_.size(),
      chosen.size(), evicted.size());
  remember((mapped_ - resident_) | (resident_ & kept_) | (chosen - evicted));
  return {evicted.size(), !(evicted & shared_).empty(), locked_, std::move(exit_stops_)};
}

// Brings the region's hints up to date. False if there is nothing to evict.
bool RegionReclaim::look() {
  const std::shared_lock layout(space_.layout_lock());
  Region* region = space_.map().find(base_);
  if (region == nullptr) {
    return false;
  }
  const std::lock_guard lock(*region);
  mapped_ = {};
  resident_ = {};
  const bool seen = injected_.view.scan(region_range(base_), [&](Range run, Residence residence) {
    mapped_ |= PageSet::within(base_, run);
    if (residence != Residence::kZeroPage) {
      resident_ |= PageSet::within(base_, run);
    }
  });
  // While a mapping is moving, its pages are not where the map has them.
  if (seen && !space_.process().layout_is_changing()) {
    region->set_mapped(mapped_);
  }
  discard_pending_ = region->discard_pending() & mapped_;
  if (resident_.empty()) {
    region->heat.costly_pages = 0;
    // The policy must hear of this attempt, or a region of zero pages could stay the best victim
    // for ever.
    region->heat.evict({}, region->out(), monotonic_now());
  }
  return !resident_.empty();
}

void RegionReclaim::look_at_mappings() {
  executable_ = {};
  executable_mappings_.clear();
  PageSet pageable;
  for (size_t page = resident_.next(0); page < kRegionPages;) {
    const auto mapping = injected_.view.mapping_from(base_ + page * kPageSize);
    const Range piece = mapping ? mapping->range & region_range(base_) : Range();
    if (piece.empty()) {
      break;
    }
    page = resident_.next((piece.end - base_) / kPageSize);
    // The kernel moves pages only out of writable memory. To make it so for a moment would let an
    // io_uring's worker, which no stop holds, write where it ought to fail.
    if (!space_.process().pageable(*mapping, injected_) ||
        (mapping->protection & PROT_WRITE) == 0) {
      continue;
    }
    pageable |= PageSet::within(base_, piece);
    if (mapping->protection != kReadWrite) {
      executable_ |= PageSet::within(base_, piece);
      executable_mappings_.push_back({piece, mapping->protection});
    } else if (piece.end == mapping->range.end && is_thread_stack(*mapping, injected_.view)) {
      kept_.add(index_in_region(piece.end - 1));
    }
  }
  kept_ |= ~pageable;
}

// With the program stopped, every madvise() that we have heard of is complete, and a mapping's
// protection can be changed and changed back unseen.
bool RegionReclaim::stop_threads() {
  stop_.emplace(space_.process().stop_threads());
  if (!stop_->wait_until_quiet(kQuietPatience) || !stop_sharers()) {
    stop_.reset();
    sharer_stops_.clear();
    return false;
  }
  {
    const std::lock_guard lock(space_.layout_lock());
    space_.map().for_each(kUserAddresses, [](uintptr_t, Region& region) {
      if (!region.discard_pending().empty()) {
        region.end_pending_discards();
        region.heat.costly_pages = 0;
      }
    });
  }
  look();
  look_at_mappings();
  return true;
}

// Other processes in the same memory, which can make more of their kind until they have stopped.
bool RegionReclaim::stop_sharers() {
  ProcessHandle& process = space_.process();
  for (bool found_more = true; std::exchange(found_more, false);) {
    for (const pid_t sharer : process.processes_sharing(injected_.helper->id())) {
      if (sharer == process.pid() || sharer_stops_.contains(sharer)) {
        continue;
      }
      const auto stopped = sharer_stops_.emplace(sharer, process.stop_sharer(sharer)).first;
      if (!stopped->second.wait_until_quiet(kQuietPatience)) {
        return false;
      }
      found_more = true;
    }
  }
  return injected_.helper->alive();  // Or else its id may have been another's.
}

void RegionReclaim::keep_what_cannot_be_restored() {
  for (const Mapping& mapping : executable_mappings_) {
    if (!injected_.helper->can_restore(mapping.range, mapping.protection)) {
      kept_ |= PageSet::within(base_, mapping.range);
    }
  }
}

PageSet RegionReclaim::choose() {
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
                 : region->heat.evict(idle, region->out(), now);
}

// Only /proc/PID/smaps tells a mapping's protection key, and that walks all the page tables.
PageSet RegionReclaim::evict_with_each_key(const PageSet& pages, EvictionBatch::Grain grain) {
  const auto evict_batch = [&](const PageSet& some, int key) {
    EvictionBatch batch(path_, space_, injected_, base_, lane_, key);
    const PageSet evicted = batch.run(some, grain);
    std::ranges::move(batch.take_stops(), std::back_inserter(exit_stops_));
    locked_ |= batch.took_locked_pages() ? evicted : batch.taken_exit_pages();
    return evicted;
  };
  PageSet left = pages - evict_batch(pages, 0);
  if (!left.empty() && !protection_keys_) {
    protection_keys_ = injected_.helper->protection_keys();
  }
  for (size_t next = 0; !left.empty() && next < protection_keys_->size(); ++next) {
    left -= evict_batch(left, (*protection_keys_)[next]);
  }
  return pages - left;
}

PageSet RegionReclaim::evict(const PageSet& pages) {
  PageSet left = pages;
  if (!(left - shared_).empty()) {
    left -= evict_with_each_key(left - shared_, EvictionBatch::Grain::kRuns);
  }
  if (left.empty() || path_.budget.plentiful()) {
    return pages - left;
  }
  // A page that has been through a fork cannot move until it has been written to. Whatever still
  // refuses after that is locked, or pinned for I/O.
  const PageSet unmoved = left & (look() ? resident_ - discard_pending_ : PageSet());
  (void)injected_.helper->advise(unmoved.runs(base_), MADV_POPULATE_WRITE,
                                 Helper::Patience::kBrief);
  for (const auto grain : {EvictionBatch::Grain::kRuns, EvictionBatch::Grain::kSinglePages}) {
    if (!(left & unmoved).empty()) {
      left -= evict_with_each_key(left & unmoved, grain);
    }
  }
  return pages - left;
}

// A mapping that has merged with its neighbours must be split again, for which the kernel has no
// memory while another process keeps the container at its limit.
void RegionReclaim::restore(const Mapping& mapping) const {
  Status restored = injected_.helper->protect(mapping.range, mapping.protection);
  for (int tries = 0; !restored && injected_.helper->alive(); ++tries) {
    if (tries == kMostTriesToRestore) {
      spdlog::critical("killing process {}: the protection of {:#x} cannot be put back: {}",
                       space_.process().pid(), mapping.range.start, restored.error().message);
      injected_.helper->kill_process();
      return;
    }
    std::this_thread::sleep_for(1ms);
    restored = injected_.helper->protect(mapping.range, mapping.protection);
  }
}

void RegionReclaim::remember(const PageSet& left_behind) {
  const std::shared_lock layout(space_.layout_lock());
  if (Region* region = space_.map().find(base_)) {
    const std::lock_guard lock(*region);
    if (thorough_ || region->heat.costly_pages == 0) {
      region->heat.costly_since = monotonic_now();
    }
    region->heat.costly_pages = left_behind.size();
  }
}

}  // namespace spillway::pager
