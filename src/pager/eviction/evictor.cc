#include "pager/eviction/evictor.h"

#include "base/knob.h"
#include "os/threads.h"
#include "pager/eviction/held_mutexes.h"
#include "pager/eviction/region_reclaim.h"

namespace spillway::pager {
namespace {

// With nothing evicted for this long, it is not going to happen by trying harder.
constexpr Duration kStarvedAfter = 200ms;

}  // namespace

Evictor::Evictor(SpaceRegistry& spaces, const PageOutPath& page_out, const PageInPath& page_in,
                 EvictionFeedback& feedback, size_t threads)
    : page_out_(page_out), page_in_(page_in), feedback_(feedback), victims_(spaces) {
  for (size_t lane = 0; lane < std::min(threads, Helper::kStagingLanes); ++lane) {
    threads_.push_back(start_thread("evictor", [this, lane] { work(Lane{lane}); }));
  }
  if (KNOB("CLEANER", 0) > 0) {
    threads_.push_back(start_thread("cleaner", [this] { clean_ahead(); }));
  }
}

Evictor::~Evictor() {
  closed_ = true;
  page_out_.budget.close();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

std::unique_lock<std::shared_timed_mutex> Evictor::pause(Duration patience) {
  pause_wanted_ = true;
  std::unique_lock lock(reclaiming_, std::chrono::system_clock::now() + patience);
  pause_wanted_ = false;
  return lock;
}

// The first thread does it all as long as it keeps up.
void Evictor::work(const Lane& lane) {
  MemoryBudget& budget = page_out_.budget;
  const bool first = lane.number == 0;
  while (!closed_ && budget.wait_for(first ? MemoryBudget::Need::kShortage
                                           : MemoryBudget::Need::kFallingBehind)) {
    const Instant woke_at = monotonic_now();
    while (!closed_) {
      const MemoryBudget::Reading reading = budget.measure();
      const bool enough =
          reading.unpromised() >= (first ? reading.watermarks.plenty : reading.watermarks.reserve);
      if (enough && first && reclaim(victims_.next_to_sample(), lane)) {
        continue;
      }
      if (enough) {
        break;
      }
      if (!reclaim(victims_.next(!budget.has(kRegionPages, MemoryBudget::Priority::kBulk)), lane)) {
        std::this_thread::sleep_for(500us);
      }
      const Duration fruitless = monotonic_now() - std::max(woke_at, progress_at_.load());
      if (first) {
        budget.set_starved(fruitless > kStarvedAfter);
      }
      if (budget.starved() || pause_wanted_) {
        std::this_thread::sleep_for(first ? 5ms : 50ms);
      }
    }
    budget.set_starved(false);
  }
}

// Writes out the next victims where they lie, so that evicting them will need no page-out.
void Evictor::clean_ahead() {
  Slots& slots = page_out_.backing.slots();
  const Buffer buffer(kRegionBytes);
  for (uint64_t seen = 0; !closed_;) {
    const bool hurried = !page_out_.budget.has(2 * kRegionPages, MemoryBudget::Priority::kBulk);
    const uint64_t sent = page_out_.counters.paged_out - std::exchange(seen, page_out_.counters.paged_out);
    cleaning_credit_ += hurried ? static_cast<int64_t>(sent * KNOB("CLEANER", 0)) : 0;
    const auto victim = cleaning_credit_ > 0 && !hurried ? victims_.next_to_clean() : std::nullopt;
    if (!victim) {
      std::this_thread::sleep_for(5ms);
      continue;
    }
    const auto with_region = [&](const auto& use) {
      const std::shared_lock layout(victim->space->layout_lock());
      if (Region* region = victim->space->map().find(victim->base)) {
        const std::lock_guard lock(*region);
        use(*region);
      }
    };
    PageSet pages;
    with_region([&](Region& region) {
      (region.resident() - region.out()).for_each([&](size_t page) {
        if (region.slot(page) == kNoSlot) {
          pages.add(page);
        }
      });
    });
    if (!pages.empty() && victim->space->process().injected()->read(pages.runs(victim->base), buffer.data())) {
      std::vector<Slot> fresh(pages.size());
      slots.allocate(fresh);
      for (size_t i = 0; i < fresh.size(); ++i) {
        slots.set_fingerprint(fresh[i], fingerprint_of(buffer.data() + i * kPageSize));
      }
      page_out_.backing.begin_write(fresh, buffer.data());
      page_out_.backing.write(fresh, buffer.data());
      with_region([&](Region& region) {
        size_t rank = 0;
        pages.for_each([&](size_t page) { region.offer_slot(page, fresh[rank++]); });
      });
      slots.release(fresh);
      seen += fresh.size();
      page_out_.counters.paged_out += fresh.size();
    }
    cleaning_credit_ -= kRegionPages;
    victims_.finish(*victim, false);
  }
}

// False if there was none.
bool Evictor::reclaim(const std::optional<Victim>& victim, const Lane& lane) {
  const std::shared_lock lock(reclaiming_);
  if (!victim || closed_) {
    return false;
  }
  const auto alone =
      victim->thorough() ? std::unique_lock(thorough_) : std::unique_lock<std::mutex>();
  const auto injected = victim->space->process().injected();
  const RegionReclaim::Outcome outcome = RegionReclaim(page_out_, *victim, *injected, lane).run();
  fetch_held_mutexes(page_in_, page_out_.exit_pages, victim->space, *injected->helper);
  victims_.finish(*victim, outcome.some_were_shared);
  if (outcome.evicted > 0) {
    progress_at_ = monotonic_now();
  }
  feedback_.return_rate = victims_.return_rate();
  feedback_.bytes_out = victims_.bytes_out();
  return true;
}

}  // namespace spillway::pager
