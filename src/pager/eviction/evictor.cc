#include "pager/eviction/evictor.h"

#include "container/procfs.h"
#include "os/threads.h"
#include "pager/eviction/held_mutexes.h"
#include "pager/eviction/helper_tracer.h"
#include "pager/eviction/shared_reclaim.h"

namespace spillway::pager {
namespace {

// With nothing evicted for this long, it is not going to happen by trying harder.
constexpr Duration kStarvedAfter = 200ms;
constexpr Duration kDebuggerStarvedAfter = 3s;

}  // namespace

Evictor::Evictor(SpaceRegistry& spaces, const PageOutPath& page_out, const PageInPath& page_in,
                 EvictionFeedback& feedback, size_t threads)
    : spaces_(spaces),
      page_out_(page_out),
      page_in_(page_in),
      victims_(spaces, page_in.shared, feedback),
      last_surveys_(std::bind_front(&Evictor::survey_once_more, this)) {
  for (size_t lane = 0; lane < std::min(threads, Helper::kStagingLanes); ++lane) {
    start(lane);
  }
}

void Evictor::start(size_t number) {
  const std::lock_guard lock(threads_mutex_);
  if (closed_) {
    return;
  }
  threads_.remove_if(
      [](const auto& each) { return each.wait_for(0s) == std::future_status::ready; });
  threads_.push_back(start_task("evictor", [this, number]() noexcept {
    Lane lane{number};
    lane.step_aside = [&] {
      if (!std::exchange(lane.has_stepped_aside, true)) {
        ++aside_;
        start(number);
      }
    };
    work(lane);
  }));
}

Evictor::~Evictor() {
  std::unique_lock lock(threads_mutex_);
  closed_ = true;
  lock.unlock();
  page_out_.budget.close();
  for (const std::future<void>& thread : threads_) {
    thread.wait();
  }
}

std::unique_lock<std::shared_timed_mutex> Evictor::pause(Duration patience) {
  pause_wanted_ = true;
  std::unique_lock lock(reclaiming_, std::chrono::system_clock::now() + patience);
  pause_wanted_ = false;
  return lock;
}

// False if there will be none.
bool Evictor::wait_for_work(bool first) {
  if (first) {
    debuggers_.resume_all();
  }
  using Need = MemoryBudget::Need;
  return !closed_ && page_out_.budget.wait_for(first ? Need::kShortage : Need::kFallingBehind,
                                               first ? unpageable_.review_due() : Instant::max());
}

// The first thread does it all as long as it keeps up.
void Evictor::work(const Lane& lane) {
  run_promptly(0);
  MemoryBudget& budget = page_out_.budget;
  const bool first = lane.number == 0;
  while (wait_for_work(first)) {
    Instant woke_at = monotonic_now();
    while (!closed_) {
      if (lane.has_stepped_aside) {
        return;
      }
      if (first) {
        debuggers_.review();
      }
      const MemoryBudget::Reading reading = budget.measure();
      if (first) {
        unpageable_.review(reading);
      }
      const int64_t needed = first ? reading.watermarks.plenty : reading.watermarks.reserve;
      const bool enough = reading.unpromised() >= needed + reading.slack;
      if (budget.expects_loan()) {
        if (enough) {
          break;
        }
        std::this_thread::sleep_for(1ms);
        woke_at = monotonic_now();
        continue;
      }
      // A page-out can take seconds, and by then there may be so much room that nothing need leave.
      if (enough && first && !budget.plentiful() && reclaim(victims_.next_to_sample(), lane)) {
        continue;
      }
      if (enough) {
        break;
      }
      // The last few pages would leave and come back for ever. That passes for progress, so the
      // program would neither get the reserve nor be killed.
      if (unpageable_.only_unwritable_is_left() ||
          !reclaim(victims_.next(!budget.has(kRegionPages, MemoryBudget::Priority::kBulk)), lane)) {
        std::this_thread::sleep_for(500us);
      }
      if (lane.has_stepped_aside) {
        return;
      }
      const Duration fruitless = monotonic_now() - std::max(woke_at, progress_at_.load());
      if (first) {
        report_starvation(fruitless > kStarvedAfter && reading.unpromised() < needed);
      }
      if (budget.starved() || pause_wanted_) {
        std::this_thread::sleep_for(first ? 5ms : 50ms);
      }
    }
    budget.set_starved(false);
    if (first && reserve_is_lent_) {
      report_starvation(false);
      budget.set_starved(false);
    }
  }
}

// Memory whose helper is held up can leave later, so it is no reason to kill the container. A
// debugger may need the reserve before it lets go, but a frozen container will need it when it
// thaws.
void Evictor::report_starvation(bool starved) {
  // The little that the debugger's own pages give is no reason to take the reserve back from it.
  const bool look = starved || reserve_is_lent_;
  const Instant now = monotonic_now();
  if (!reserve_is_lent_ || page_out_.budget.has(kMaxBatchPages)) {
    reserve_lasted_until_ = now;
  }
  const bool is_used_up = now - reserve_lasted_until_ > kDebuggerStarvedAfter;
  bool held_up = false;
  bool debugged = false;
  for (const SpaceRegistry::Pointer& space : look ? spaces_.all() : decltype(spaces_.all())()) {
    const auto injected = space->process().injected();
    const bool stuck = injected && injected->helper->is_held_up();
    space->barred_from_reserve =
        stuck && thread_stat(injected->helper->id()).value_or(TaskStat{}).state == 't' &&
        !free_from_sharer(space->process(), *injected->helper) &&
        !(is_used_up && debuggers_.pause(space));
    held_up |= stuck;
    debugged |= space->barred_from_reserve;
  }
  reserve_is_lent_ = debugged;
  if (debugged) {
    page_out_.budget.lend_reserve();
  } else {
    page_out_.budget.set_starved(starved && !held_up);
  }
  if (held_up) {
    std::this_thread::sleep_for(5ms);
  }
}

// False if there was none.
bool Evictor::reclaim(const std::optional<Victim>& victim, const Lane& lane) {
  if (pause_wanted_) {  // The lock prefers those who share it, so they could keep it for ever.
    if (victim) {
      victims_.finish(*victim, 0, false);
    }
    return false;
  }
  const std::shared_lock lock(reclaiming_);
  if (!victim || closed_) {
    return false;
  }
  const RegionReclaim::Outcome outcome =
      victim->object
          ? RegionReclaim::Outcome{SharedReclaim(page_out_, spaces_, page_in_.shared, *victim, lane)
                                       .run()}
          : reclaim_private(*victim, lane);
  victims_.finish(*victim, outcome.evicted, outcome.some_were_shared);
  if (outcome.evicted > 0) {
    progress_at_ = monotonic_now();
  }
  return true;
}

RegionReclaim::Outcome Evictor::reclaim_private(const Victim& victim, const Lane& lane) {
  std::unique_lock alone(thorough_, std::defer_lock);
  while (victim.thorough() && !alone.try_lock_until(std::chrono::system_clock::now() + 10ms)) {
    if (aside_ > 0) {  // Whoever has the lock may be waiting for a debugger.
      return {};
    }
  }
  if (spaces_.forks() > 0) {
    page_out_.twins.note_fork();
  }
  const auto injected = victim.space->process().injected();
  page_out_.exit_pages.survey(victim.space->process(), *injected, ExitPages::Age::kRecent);
  RegionReclaim::Outcome outcome = RegionReclaim(page_out_, victim, *injected, lane).run();
  if (lane.has_stepped_aside) {
    victim.space->has_stranded_pages = false;
    --aside_;
  }
  page_out_.exit_pages.survey(victim.space->process(), *injected, ExitPages::Age::kRecent);
  fetch_back(page_in_, victim.space, victim.base, outcome.locked);
  fetch_held_mutexes(page_in_, page_out_.exit_pages, victim.space, *injected);
  outcome.stops.clear();
  if (outcome.evicted > 0) {
    last_surveys_.note_eviction(victim.space);
  }
  return outcome;
}

// Surveys are rationed while pages leave, so the last of those may have missed a thread.
void Evictor::survey_once_more(const SpaceRegistry::Pointer& space) {
  const std::shared_lock lock(reclaiming_);
  const auto injected = space->process().injected();
  if (!closed_ && injected && injected->helper->alive()) {
    page_out_.exit_pages.survey(space->process(), *injected, ExitPages::Age::kCurrent);
    fetch_held_mutexes(page_in_, page_out_.exit_pages, space, *injected);
  }
}

}  // namespace spillway::pager
