#include "pager/eviction/departure.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "container/memory/plain_references.h"

namespace spillway::pager {
namespace {

constexpr size_t kPagesReadAtOnce = 16;

}  // namespace

PageSet Departure::run(const PageSet& pages, Grain grain) {
  {
    const std::lock_guard reservation(*foothold_.helper);
    const PageSet kept = services_.exit_pages.in_region(space_.process(), *foothold_.helper, base_);
    const std::lock_guard lock(space_);
    space_.give_way(AddressSpace::Operation::kMove);
    move_to_staging(safe_to_move(pages - kept), grain);
    if (moved_.empty() && !vetting_) {  // Else there may be something in staging.
      space_.finish_departure(region_range(base_));
      return {};
    }
  }
  // Faults are served meanwhile. One that needs these pages waits for this, and records them
  // itself.
  judge_once();
  (void)foothold_.helper->empty_staging(lane_);
  {
    const std::lock_guard lock(space_);
    space_.finish_departure(region_range(base_));
  }
  services_.room.measure();
  page_out();
  return moved_;
}

// The kernel would move a page out of any anonymous mapping. If that were not registered, the
// program would read zeros there. What is registered now stays so until the move has ended, or else
// the move is refused.
std::vector<Range> Departure::safe_to_move(const PageSet& pages) {
  space_.settle_layout();
  space_.finish_operations(region_range(base_));
  const Region* region = space_.map().find(base_);
  if (region == nullptr) {
    return {};
  }
  const PageSet wanted = pages - region->out - region->arriving - region->doomed;
  std::vector<Range> safe;
  for (size_t page = wanted.next(0); page < kRegionPages;) {
    const auto mapping = foothold_.view.mapping_from(base_ + page * kPageSize);
    const Range piece = mapping ? mapping->range & region_range(base_) : Range();
    if (piece.empty()) {
      break;
    }
    if (space_.pageable(*mapping, foothold_) &&
        space_.faults().state_of(piece) == Userfaultfd::State::kRegistered) {
      const PageSet here = wanted & PageSet::within(base_, piece);
      here.for_each_run(base_, [&](Range run) { safe.push_back(run); });
    }
    page = wanted.next((piece.end - base_) / kPageSize);
  }
  return safe;
}

void Departure::move_to_staging(std::span<const Range> runs, Grain grain) {
  const Range staging = foothold_.helper->staging(lane_);
  std::vector<Helper::Move> moves;
  for (const Range run : runs) {
    const uint64_t step = grain == Grain::kRuns ? run.bytes() : kPageSize;
    for (uintptr_t at = run.start; at < run.end; at += step) {
      moves.push_back({{at, at + step}, staging.start + (at - base_)});
    }
  }
  // A move's destination must be registered. Emptying it while it is would be an event.
  if (moves.empty() || !space_.faults().watch_briefly(staging)) {
    return;
  }
  space_.begin_departure(runs, [this] { record(); });
  if (may_be_held_by_plain_references(space_.process())) {
    move_with_lock_held(moves);
  } else {
    move_as_operation(moves);
  }
}

// So that nobody else needs the map while a page may have to go back.
void Departure::move_with_lock_held(std::span<const Helper::Move> moves) {
  move_now(moves);
  vet([this] { space_.settle_layout(); });
  note_moved();
}

void Departure::move_as_operation(std::span<const Helper::Move> moves) {
  AddressSpace::Operation operation{AddressSpace::Operation::kMove, base_,
                                    [this] { note_moved(); }};
  space_.run(operation, [&] {
    move_now(moves);
    if (may_be_held_by_plain_references(space_.process())) {  // Since a moment ago.
      vet([] {});  // Nothing may be read during an operation.
    }
  });
}

void Departure::move_now(std::span<const Helper::Move> moves) {
  const Range staging = foothold_.helper->staging(lane_);
  const auto look_at_staging = [&] {
    moved_ = {};
    return foothold_.view.scan(
        staging, [&](Range run, Residence) { moved_ |= PageSet::within(staging.start, run); });
  };
  if (look_at_staging() && moved_.empty()) {
    (void)foothold_.helper->move(moves);
    // What has moved is what is there now. A look fails only for lack of kernel memory.
    while (!look_at_staging() && !space_.gone()) {
    }
  } else {
    moved_ = {};
  }
  // This also waits for any write through /proc/PID/mem that had hold of a page as it moved.
  (void)space_.faults().unwatch(staging);
}

void Departure::vet(const std::function<void()>& settle_layout) {
  if (!moved_.empty()) {
    vetting_.emplace(foothold_, base_, foothold_.helper->staging(lane_), moved_, buffer_);
    vetting_->run(settle_layout);
  }
}

// An event that is settled during a vetting can get here first, through record().
void Departure::note_moved() {
  if (std::exchange(move_noted_, true)) {
    return;
  }
  if (vetting_) {
    note_vetted();
  }
  Region& region = *space_.map().find(base_);
  region.resident -= moved_;
  services_.trace.note(Trace::Kind::kEvicted, space_.short_name(), base_, moved_);
  moved_.for_each([&](size_t page) {
    if (region.slot(page) != kNoSlot) {
      arrived_as_.emplace_back(page, region.fingerprints[page]);
    }
  });
}

void Departure::note_vetted() {
  vetting_->wait_for_claims();
  moved_ = vetting_->taken();
  std::vector<uintptr_t> lost;
  vetting_->lost().for_each([&](size_t page) { lost.push_back(base_ + page * kPageSize); });
  space_.map().find(base_)->resident -= vetting_->lost();
  space_.map().lose(lost);
  if (!lost.empty() && foothold_.helper->alive()) {
    spdlog::error(
        "{} pages from {:#x} of process {} are lost: the kernel was still using them when they "
        "were evicted, and their mapping changed before they could go back (see docs/limits.md)",
        lost.size(), lost.front(), space_.process());
  }
}

// Whichever thread comes second waits for the first.
void Departure::judge_once() {
  std::call_once(judged_, [this] {
    if (vetting_) {  // It has read them already.
      moved_.for_each([&](size_t page) { judge(page, buffer_ + page * kPageSize); });
      readable_ = true;
    } else {
      readable_ = read_and_judge();
    }
  });
}

// A few at a time, each lot over those of the last that need not be kept, so that all stays in the
// processor's cache.
bool Departure::read_and_judge() {
  for (PageSet left = moved_; !left.empty();) {
    const PageSet lot = left.first(kPagesReadAtOnce);
    left -= lot;
    if (!foothold_.read(lot.runs(foothold_.helper->staging(lane_).start), packed_)) {
      return false;
    }
    const std::byte* data = packed_;
    lot.for_each([&](size_t page) { judge(page, std::exchange(data, data + kPageSize)); });
  }
  return true;
}

void Departure::judge(size_t page, const std::byte* data) {
  const auto earlier = std::ranges::lower_bound(arrived_as_, page, {}, &Arrival::first);
  const bool kept_slot = earlier != arrived_as_.end() && earlier->first == page;
  if (is_all_zeros(data)) {
    zeros_.add(page);
  } else if (kept_slot && earlier->second == fingerprint_of(data)) {
    unchanged_.add(page);
  } else {
    if (packed_ != data) {
      std::memcpy(packed_, data, kPageSize);
    }
    packed_ += kPageSize;
  }
}

void Departure::record() {
  space_.finish_operations(region_range(base_));
  note_moved();
  if (moved_.empty()) {
    return;
  }
  judge_once();
  const PageSet changed = moved_ - zeros_ - unchanged_;
  new_slots_.resize(changed.size());
  if (readable_) {
    services_.backing.allocate(new_slots_, buffer_);
  } else {
    // The memory has gone, or the kernel has none to read it with. These slots read as lost.
    services_.backing.slots().allocate(new_slots_);
    services_.backing.slots().written(new_slots_);
  }
  std::array<Slot, kRegionPages> by_page{};
  auto next = new_slots_.begin();
  changed.for_each([&](size_t page) { by_page[page] = *next++; });

  Region& region = *space_.map().find(base_);
  unchanged_.for_each([&](size_t page) { CHECK(region.slot(page) != kNoSlot); });
  region.rewrites.note_eviction(moved_.size(), arrived_as_.size(), unchanged_.size());
  region.out |= moved_ - zeros_;
  space_.map().replace_slots(region, changed | zeros_, by_page);
  services_.tally.evicted_zeros += zeros_.size();
  services_.tally.evicted_unchanged += unchanged_.size();
}

void Departure::page_out() {
  if (readable_) {
    services_.backing.write(new_slots_, buffer_);
    services_.tally.paged_out += new_slots_.size();
  }
}

}  // namespace spillway::pager
