// How an EvictionBatch returns the pages that the kernel may still use.

#include <spdlog/spdlog.h>

#include <thread>

#include "pager/eviction/eviction_batch.h"

namespace spillway::pager {
namespace {

constexpr Duration kPauseBetweenMoves = 1ms;
constexpr Duration kHelperPause = 10ms;
constexpr int kLeastMovesBack = 50;
constexpr int kMostMovesBack = 2000;
constexpr Duration kPatienceWithDebugger = 3s;

}  // namespace

// They are on the map as out, so they have followed the layout, and a forked child has a copy.
// But the kernel may yet write to them, so this process must get the very pages back. If their
// mapping is no longer writable, it gets what they hold after about two seconds.
void EvictionBatch::put_back_claimed_pages() {
  const Userfaultfd& faults = space_.process().uffd();
  const auto stranded = [this] { return reference_check_ && reference_check_->is_stranded(); };
  PageSet& left = to_put_back_;
  StrandedPages& tracked = space_.layout().stranded();
  tracked.track(staging_places(left), path_.backing.slots());
  const Instant give_up_at = monotonic_now() + kMostMovesBack * kPauseBetweenMoves;
  for (int tries = 0; !left.empty() && !stranded() && injected_.helper->alive(); ++tries) {
    space_.reader().settle_layout();
    const auto staged = staging_places(std::exchange(left, {}));
    for (const auto& [slot, address] : places_of(staged, space_.map())) {
      const Range from = Range::of_pages(staged.at(slot), 1);
      const size_t page = index_in_region(from.start);
      const Range to = Range::of_pages(address, 1);
      bool back = true;
      if (stranded()) {
        back = false;
      } else if (tries < kLeastMovesBack || monotonic_now() < give_up_at) {
        faults.allow_writes(to);  // A move is refused where there is a marker.
        reference_check_->move(std::array{Helper::Move{from, address}});
        const auto note = [&](Range, Residence what) { back &= what == Residence::kZeroPage; };
        while (!injected_.view.scan_unmarked(from, note) && !space_.process().gone()) {
        }
      } else {
        std::array<std::byte, kPageSize> latest;
        back = read(PageSet::only(page), latest.data()) && faults.copy(to, latest.data()).pages > 0;
      }
      Region& region = *space_.map().find(address);
      const PageSet one = PageSet::only(index_in_region(address));
      if (back) {
        region.note_arrived(one, false);
        faults.wake(to);
      } else {
        mark(space_.map(), region_of(address), region, one, faults);
        left |= tries < 2 * kMostMovesBack ? PageSet::only(page) : PageSet();
      }
    }
    if (!left.empty() && !space_.process().layout_is_changing()) {
      std::this_thread::sleep_for(kPauseBetweenMoves);
    }
  }
  tracked.track(staging_places(stranded() ? left : PageSet()), path_.backing.slots());
  tracked.claim();
}

// A debugger that has stopped the helper may need memory before it lets go. So this waits without
// the locks, while another thread evicts. Faults on the stranded pages wait too, as for a page-in.
void EvictionBatch::wait_for_helper(std::unique_lock<Helper>& reservation) {
  spdlog::debug("{} pages of process {} wait for its helper", to_put_back_.size(),
                space_.process().pid());
  StrandedPages& stranded = space_.layout().stranded();
  space_.has_stranded_pages = true;
  reservation.unlock();
  step_aside_();
  std::unique_ptr<DebuggerPause> pause;
  for (Instant give_up_at = Instant::max(); !reference_check_->try_to_resume();
       std::this_thread::sleep_for(kHelperPause)) {
    const Instant now = monotonic_now();
    if (const std::lock_guard lock(space_.layout_lock()); stranded.is_awaited()) {
      give_up_at = std::min(give_up_at, now + kPatienceWithDebugger);
    }
    if (give_up_at != Instant::max() && !free_from_sharer(space_.process(), *injected_.helper) &&
        now > give_up_at) {
      pause.reset();
      pause = break_deadlock();
      give_up_at = Instant::max();
    }
  }
  reservation.lock();
  const std::lock_guard lock(space_.layout_lock());
  stranded.unclaim();
  put_back_claimed_pages();
}

// The debugger may be waiting for one of the pages, or for a thread that is. If it cannot be made
// to let go, they wait on: a pipe or a device that has the page would not see a copy.
std::unique_ptr<DebuggerPause> EvictionBatch::break_deadlock() {
  StrandedPages& stranded = space_.layout().stranded();
  if (const std::lock_guard lock(space_.layout_lock()); !stranded.is_awaited()) {
    return nullptr;
  }
  return DebuggerPause::begin(space_.process());
}

std::map<Slot, uintptr_t> EvictionBatch::staging_places(const PageSet& pages) const {
  std::map<Slot, uintptr_t> places;
  pages.for_each(
      [&](size_t page) { places[evicted_.slot_of(page)] = staging_.start + page * kPageSize; });
  return places;
}

}  // namespace spillway::pager
