#include "pager/eviction/eviction_batch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "pager/process/memory/plain_references.h"

namespace spillway::pager {
namespace {

constexpr size_t kPagesReadAtOnce = 32;
constexpr Duration kRetryPause = 1ms;

void warn_of_vanished_pages(pid_t process) {
  spdlog::error("process {} has tampered with its staging area, so the pages there are lost",
                process);
}

}  // namespace

PageSet EvictionBatch::run(const PageSet& pages, Grain grain) {
  if (!move_to_staging(pages, grain)) {
    return {};
  }
  if (!moved_.empty() && !reference_check_) {
    read_staging();
    publish();
  }
  (void)injected_.helper->end_staging(lane_);
  if (moved_.empty() && !reference_check_) {
    return {};
  }
  path_.budget.measure();
  page_out();
  return moved_;
}

bool EvictionBatch::move_to_staging(const PageSet& pages, Grain grain) {
  // A thread could come to need a page just as it leaves, and exit before it is back.
  ExitPages::Stopped stopped = path_.exit_pages.stop_if_needed(space_.process(), injected_);
  std::unique_lock reservation(*injected_.helper);
  if (space_.has_stranded_pages) {
    return false;
  }
  stops_ = std::move(stopped.stops);
  PageSet kept = exit_pages();
  for (const uintptr_t word : stopped.futex_words) {
    kept |= region_of(word) == base_ ? PageSet::only(index_in_region(word)) : PageSet();
  }
  if (open_staging() && (needs_reference_check() || !try_beside_faults(pages - kept, grain))) {
    move_exclusively(pages - kept, grain);
  } else if (reference_check_) {
    const std::lock_guard lock(space_.layout_lock());
    put_back_claimed_pages();
  }
  while (reference_check_ && reference_check_->is_stranded()) {
    wait_for_helper(reservation);
  }
  taken_exit_pages_ = moved_.empty() ? PageSet() : exit_pages() & moved_;
  if (taken_exit_pages_.empty()) {
    stops_.clear();
  } else if (stops_.empty()) {
    stops_.push_back(space_.process().stop_threads());
  }
  end_move();
  took_locked_pages_ = !moved_.empty() && injected_.helper->staging_is_locked(lane_);
  return true;
}

bool EvictionBatch::needs_reference_check() const {
  return path_.splices.may_hold_private_pages() ||
         may_be_held_by_plain_references(space_.process().pid());
}

PageSet EvictionBatch::exit_pages() const {
  return path_.exit_pages.in_region(space_.process().pid(), injected_, base_,
                                    ExitPages::Age::kCurrent);
}

// A move's destination must be registered. Since the pager serves no fault there, nothing but a
// move can then put a page in, so it is looked at only afterwards. It is unregistered again before
// it is emptied, since that would raise an event.
bool EvictionBatch::open_staging() {
  registered_ = injected_.helper->begin_staging(lane_, protection_key_) &&
                space_.process().uffd().register_missing_only(staging_);
  const bool empty = registered_ && look_at_staging() && moved_.empty();
  moved_ = {};
  return empty;
}

// False if the layout is changing, which only an exclusive lock can wait out.
bool EvictionBatch::try_beside_faults(const PageSet& pages, Grain grain) {
  LayoutLock::Ioctl ioctl(space_.layout_lock(), LayoutLock::kMove);
  Region* region = space_.map().find(base_);
  if (region == nullptr) {
    return true;
  }
  const std::lock_guard lock(*region);
  move(safe_to_move(*region, pages), grain);
  const bool needs_check = needs_reference_check();  // It may have changed.
  find_moved_pages();
  if (moved_.empty()) {
    return !registered_ || !space_.process().layout_is_changing();
  }
  if (needs_check) {
    check_references([] {});
  }
  record(*region);
  mark(space_.map(), base_, *region, moved_, space_.process().uffd());
  return true;
}

// A reference check may have to move a page back, and to read events first. An event that concerns
// this region has the batch's outcome recorded before it is applied.
void EvictionBatch::move_exclusively(const PageSet& pages, Grain grain) {
  const std::lock_guard lock(space_.layout_lock());
  space_.reader().settle_layout();
  const Region* region = space_.map().find(base_);
  const std::vector<Range> runs = region ? safe_to_move(*region, pages) : std::vector<Range>();
  if (runs.empty()) {
    return;
  }
  move(runs, grain);
  find_moved_pages();
  space_.evictions().begin(runs, [this] { record(*space_.map().find(base_)); });
  if (!moved_.empty() && needs_reference_check()) {
    check_references([this] { space_.reader().settle_layout(); });
  }
  space_.evictions().finish();
  mark_the_rest(space_.map(), space_.process().uffd());
  put_back_claimed_pages();
}

// The kernel would move a page out of any anonymous mapping. If that were not registered, the
// program would read zeros there. What is registered now stays so until the move has ended, or else
// the move is refused.
std::vector<Range> EvictionBatch::safe_to_move(const Region& region, const PageSet& pages) const {
  const PageSet wanted = pages - region.out() - region.arriving() - region.discard_pending();
  std::vector<Range> safe;
  for (size_t page = wanted.next(0); page < kRegionPages && region.copies_in_flight == 0;) {
    const auto mapping = injected_.view.mapping_from(base_ + page * kPageSize);
    const Range piece = mapping ? mapping->range & region_range(base_) : Range();
    if (piece.empty()) {
      break;
    }
    if (space_.process().pageable(*mapping, injected_) &&
        space_.process().uffd().state_of(piece) == Userfaultfd::State::kRegistered) {
      const PageSet here = wanted & PageSet::within(base_, piece);
      here.for_each_run(base_, [&](Range run) { safe.push_back(run); });
    }
    page = wanted.next((piece.end - base_) / kPageSize);
  }
  return safe;
}

void EvictionBatch::move(std::span<const Range> runs, Grain grain) {
  std::vector<Helper::Move> moves;
  for (const Range run : runs) {
    asked_ |= PageSet::within(base_, run);
    const uint64_t step = grain == Grain::kRuns ? run.bytes() : kPageSize;
    for (uintptr_t at = run.start; at < run.end; at += step) {
      moves.push_back({{at, at + step}, staging_.start + (at - base_)});
    }
  }
  if (!injected_.helper->move(moves, Helper::Patience::kBrief)) {
    refuse_late_moves();
  }
}

// A helper that is held up may try the rest at any later time. Unregistering the staging area has
// that refused, but lets the program fill the gaps, as mlockall() does. So the gaps are found
// first, by taking them: the kernel puts the zero page only where no page has moved, and then none
// can.
void EvictionBatch::refuse_late_moves() {
  const Userfaultfd& uffd = space_.process().unhindered();
  PageSet(asked_).for_each([&](size_t page) {
    if (uffd.map_zero_page(Range::of_pages(staging_.start + page * kPageSize, 1))) {
      asked_.remove(page);
    }
  });
  end_move();
}

// The staging area's page table is the only reliable account of what has moved. Reading it fails
// only for lack of kernel memory.
bool EvictionBatch::look_at_staging() {
  moved_ = {};
  return injected_.view.scan_unmarked(staging_, [&](Range run, Residence residence) {
    // Once it is unregistered, any read maps the zero page. To miss one that moved is no loss.
    if (registered_ || residence != Residence::kZeroPage) {
      moved_ |= PageSet::within(staging_.start, run);
    }
  });
}

void EvictionBatch::find_moved_pages() {
  while (!look_at_staging() && !space_.process().gone()) {
  }
  moved_ &= asked_;  // Once it is unregistered, mlockall() fills its gaps with real pages.
}

// This also waits for any write through /proc/PID/mem that was using a page as it moved.
void EvictionBatch::end_move() {
  while (registered_) {
    const Status ended = space_.process().uffd().unregister_range(staging_);
    registered_ = !ended && ended.error().code == ENOMEM && !space_.process().gone();
  }
}

void EvictionBatch::check_references(const std::function<void()>& settle_layout) {
  end_move();
  reference_check_.emplace(space_.process(), injected_, base_, staging_, moved_, buffer_);
  reference_check_->run(settle_layout);
}

void EvictionBatch::record(Region& region) {
  if (reference_check_) {
    reference_check_->take_the_rest();
    to_put_back_ = reference_check_->claimed();
    moved_ = reference_check_->taken() | reference_check_->vanished();
  } else if (moved_.empty()) {
    return;
  }
  evicted_.record(moved_, [&](auto& slots) { region.note_evicted(moved_, slots); });
  space_.map().set_unmarked(base_, region, region.unmarked() | moved_);
  space_.evictions().note_staged();
  path_.trace.note(Trace::Kind::kEvicted, space_.process().short_name(), base_, moved_);
  if (!reference_check_) {
    return;
  }
  if (!reference_check_->vanished().empty() && injected_.helper->alive()) {
    warn_of_vanished_pages(space_.process().pid());
  }
  evicted_.check_old_slots();
  (reference_check_->taken() - reference_check_->vanished()).for_each([&](size_t page) {
    evicted_.classify(page, buffer_ + page * kPageSize);
  });
  publish();
}

// Reads a few pages at a time, over those in the buffer that need not be paged out, so that the
// data stays in the processor's cache.
void EvictionBatch::read_staging() {
  evicted_.check_old_slots();
  for (PageSet left = moved_; !left.empty();) {
    const PageSet lot = left.first(kPagesReadAtOnce);
    left -= lot;
    std::byte* data = evicted_.free_space();
    if (!read(lot, data)) {
      if (!space_.process().gone() && injected_.helper->alive()) {
        warn_of_vanished_pages(space_.process().pid());
      }
      return;
    }
    lot.for_each(
        [&](size_t page) { evicted_.classify(page, std::exchange(data, data + kPageSize)); });
  }
}

// The kernel may have no memory to do it with, so it keeps trying for as long as they are there.
bool EvictionBatch::read(const PageSet& pages, std::byte* into) const {
  while (!injected_.read(pages.runs(staging_.start), into)) {
    PageSet missing = pages;
    const bool seen = injected_.view.scan_unmarked(
        staging_, [&](Range run, Residence) { missing -= PageSet::within(staging_.start, run); });
    if (space_.process().gone() || (seen && !missing.empty())) {
      return false;
    }
    std::this_thread::sleep_for(kRetryPause);
  }
  return true;
}

void EvictionBatch::publish() {
  evicted_.publish();
  space_.evictions().note_read();
}

void EvictionBatch::page_out() {
  {
    const LayoutLock::Ioctl ioctl(space_.layout_lock(), LayoutLock::kCopy);
    if (Region* region = space_.map().find(base_)) {
      const std::lock_guard lock(*region);
      const PageSet were_out = region->out();
      evicted_.tell(*region);
      // Pages of zeros need no markers.
      (were_out - region->out()).for_each_run(base_, [&](Range run) {
        if (!space_.process().uffd().try_to_allow_writes(run)) {
          space_.map().note_outlived(run);
          space_.process().uffd().wake(run);
        }
      });
    }
  }
  evicted_.page_out();
}

}  // namespace spillway::pager
