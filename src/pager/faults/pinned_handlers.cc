#include "pager/faults/pinned_handlers.h"

#include "container/procfs.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

using Listening = SpaceRegistry::Listening;

constexpr Duration kOften = 2ms;
constexpr int kStreakForPinning = 3;

constexpr Duration kMonitorRound = 1ms;
constexpr Duration kStarvedAfter = 500us;
// A handler that yields gets its turn within a time slice.
constexpr Duration kLostAfter = 5ms;
constexpr Duration kUnneededAfter = 10ms;
// An open ring adds a microsecond or two to every fault, the kernel's own included.
constexpr Duration kSpareSamplerLifetime = 500ms;
// From this many faults in a round, pinned handlers read the userfaultfd so often that nobody else
// needs to.
constexpr uint64_t kBusySteps = 4;
constexpr Duration kUnreadTooLong = 400us;

constexpr Duration kSlowFetch = 300us;
constexpr int kMostSlowness = 64;
constexpr uint64_t kMissesPerSampler = 16;  // One may never be used again, or be refused.

// A fault that waits for the starvation monitor loses as much time as this many gain by pinning.
constexpr int64_t kCostOfStarving = 64;
constexpr int64_t kMostCredit = 8 * kCostOfStarving;
constexpr Duration kShortestYielding = 2ms;
constexpr Duration kLongestYielding = 500ms;

// Faults name threads as the process's own PID namespace does.
std::optional<pid_t> outer_id(const PagedSpace& space, pid_t inner_thread) {
  const auto injected = space.process().injected();
  if (!injected || inner_thread == injected->helper->inner_id()) {
    return std::nullopt;
  }
  if (injected->helper->id() == injected->helper->inner_id()) {
    return inner_thread;
  }
  for (const pid_t thread : threads_of(space.process().checked_pid())) {
    if (inner_id_of(thread) == inner_thread) {
      return thread;
    }
  }
  return std::nullopt;
}

}  // namespace

PinnedHandlers::PinnedHandlers(SpaceRegistry& spaces, size_t most) : spaces_(spaces), most_(most) {
  ::sched_getaffinity(0, sizeof all_cores_, &all_cores_);
  monitor_ = start_thread("starvation-mon", [this] { monitor_starvation(); });
}

PinnedHandlers::~PinnedHandlers() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.notify_one();
  monitor_.join();
}

bool PinnedHandlers::faults_often(const PagedSpace& space, pid_t inner_thread, Instant now) {
  LastFault& last = last_faults_[static_cast<size_t>(inner_thread) % last_faults_.size()];
  const bool again = last.space == &space && last.thread == inner_thread && now - last.at < kOften;
  last = {&space, inner_thread, now, again ? last.streak + 1 : 1};
  return last.streak >= kStreakForPinning;
}

bool PinnedHandlers::several_fault(Instant now) const {
  const auto recent = [&](const LastFault& last) { return now - last.at < kOften; };
  const auto serving = [](const Assignment& assignment) { return !assignment.pinned.dismissed(); };
  return std::ranges::any_of(assignments_, serving) ||
         std::ranges::count_if(last_faults_, recent) > 1;
}

PinnedHandler* PinnedHandlers::consider(const SpaceRegistry::Pointer& space, pid_t inner_thread) {
  const Instant now = monotonic_now();
  const std::lock_guard lock(mutex_);
  const bool often = faults_often(*space, inner_thread, now);
  for (Assignment& assignment : assignments_) {
    PinnedHandler& pinned = assignment.pinned;
    if (pinned.space() == space && pinned.inner_thread() == inner_thread && !pinned.dismissed()) {
      if (const uint64_t steps = pinned.steps();
          std::exchange(assignment.steps_at_miss, steps) != steps) {
        assignment.missing_since = now;
      }
      if (now - assignment.missing_since <= (pinned.unheard_for(now) > 0s ? 0s : kLostAfter)) {
        return nullptr;
      }
      note_starved(pinned, now);
    }
  }
  // A single faulting thread on busy cores is waiting for other containers, and yielding would only
  // add to that.
  const bool wanted =
      often && (wait_mode() == PinnedHandler::WaitMode::kIdleClass || several_fault(now));
  const auto thread =
      wanted && assignments_.size() < most_ ? outer_id(*space, inner_thread) : std::nullopt;
  if (!thread) {
    return nullptr;
  }
  if (assignments_.empty()) {
    changed_.notify_one();
  }
  return &assignments_.emplace_back(space, inner_thread, *thread, take_spare_sampler(*thread))
              .pinned;
}

std::optional<FaultSampler> PinnedHandlers::take_spare_sampler(pid_t thread) {
  auto spare = spare_samplers_.extract(thread);
  return spare ? std::optional(std::move(spare.mapped().sampler)) : std::nullopt;
}

// Closing a ring takes milliseconds, so the caller drops these without the lock.
PinnedHandlers::SpareSamplers PinnedHandlers::take_expired_samplers(Instant now) {
  SpareSamplers expired;
  for (auto next = spare_samplers_.begin(); next != spare_samplers_.end();) {
    if (const auto spare = next++; now - spare->second.since > kSpareSamplerLifetime) {
      expired.insert(spare_samplers_.extract(spare));
    }
  }
  return expired;
}

void PinnedHandlers::note_random_fetch(Duration took) {
  slowness_ = std::clamp(slowness_ + (took > kSlowFetch ? 1 : -1), 0, kMostSlowness);
}

void PinnedHandlers::use_sampler(const PagedSpace& space, pid_t inner_thread,
                                 const std::function<void(FaultSampler&)>& use) {
  if (slowness_ < kMostSlowness / 2 && wait_mode() == PinnedHandler::WaitMode::kIdleClass) {
    return;
  }
  if (auto spare = take_or_open_sampler(space, inner_thread)) {
    use(spare.mapped().sampler);
    spare.mapped().since = monotonic_now();
    const std::lock_guard lock(mutex_);
    spare_samplers_.insert(std::move(spare));
    if (monitor_is_idle_) {
      changed_.notify_one();
    }
  }
}

PinnedHandlers::SpareSamplers::node_type PinnedHandlers::take_or_open_sampler(
    const PagedSpace& space, pid_t inner_thread) {
  std::unique_lock lock(mutex_);
  const auto spare = std::ranges::find_if(spare_samplers_, [&](const auto& each) {
    return each.second.space == &space && each.second.inner_thread == inner_thread;
  });
  if (spare != spare_samplers_.end()) {
    return spare_samplers_.extract(spare);
  }
  const auto has_it = [&](const Assignment& assignment) {
    return assignment.pinned.space().get() == &space &&
           assignment.pinned.inner_thread() == inner_thread;
  };
  if (spare_samplers_.size() >= most_ || std::ranges::any_of(assignments_, has_it) ||
      ++samplers_missed_ % kMissesPerSampler != 0) {
    return {};
  }
  lock.unlock();
  SpareSamplers opened;
  if (const auto thread = outer_id(space, inner_thread)) {
    if (auto ring = FaultRing::open(*thread)) {
      return opened.extract(
          opened.emplace(*thread, SpareSampler{{*std::move(ring)}, &space, inner_thread}));
    }
  }
  return {};
}

void PinnedHandlers::end(PinnedHandler& pinned) {
  pinned.dismiss(all_cores_);
  const SpaceRegistry::Pointer space = pinned.space();
  const Instant now = monotonic_now();
  SpareSamplers expired;
  const std::lock_guard lock(mutex_);
  expired = take_expired_samplers(now);
  if (auto sampler = pinned.release_sampler()) {
    spare_samplers_.emplace(pinned.thread(), SpareSampler{*std::move(sampler), space.get(),
                                                          pinned.inner_thread(), now});
  }
  assignments_.remove_if(
      [&](const Assignment& assignment) { return &assignment.pinned == &pinned; });
  if (std::ranges::none_of(assignments_, [&](const Assignment& assignment) {
        return assignment.pinned.space() == space;
      })) {
    arrange_listening(*space, 0, now);
  }
}

PinnedHandler::WaitMode PinnedHandlers::wait_mode() const {
  return monotonic_now() < yield_until_.load() ? PinnedHandler::WaitMode::kYield
                                               : PinnedHandler::WaitMode::kIdleClass;
}

void PinnedHandlers::note_starved(PinnedHandler& pinned, Instant now) {
  pinned.dismiss(all_cores_);
  credit_ -= kCostOfStarving;
  if (const Duration since = now - yield_until_.load(); credit_ < 0 && since >= 0s) {
    yield_for_ =
        since < 4 * yield_for_ ? std::min(2 * yield_for_, kLongestYielding) : kShortestYielding;
    yield_until_ = now + yield_for_;
  }
  credit_ = std::max<int64_t>(credit_, 0);
}

void PinnedHandlers::inspect(PinnedHandler& pinned, Instant now) {
  const Duration unheard = pinned.unheard_for(now);
  if (!pinned.dismissed() && pinned.has_work() && unheard > kStarvedAfter) {
    note_starved(pinned, now);
  } else if (unheard > (pinned.dismissed() ? 0s : kUnneededAfter)) {
    pinned.dismiss(all_cores_);
  }
}

// Waking another server for each fault costs the thread some microseconds, and a core some tens.
void PinnedHandlers::arrange_listening(const PagedSpace& space, uint64_t steps, Instant now) {
  const bool was_left = std::erase(left_to_pinned_, &space) > 0;
  const bool left = steps >= kBusySteps;
  if (left) {
    left_to_pinned_.push_back(&space);
  }
  if (left != was_left) {
    spaces_.set_listening(space, left ? Listening::kNever : Listening::kAlways);
  } else if (left && now - space.reader().emptied_at() > kUnreadTooLong &&
             space.process().uffd().has_message()) {
    spaces_.set_listening(space, Listening::kOnce);
  }
}

// False once it is time to close.
bool PinnedHandlers::wait_for_assignments(std::unique_lock<std::mutex>& lock) {
  const auto needed = [&] { return closed_ || !assignments_.empty(); };
  while (!changed_.wait_for(lock, kSpareSamplerLifetime, needed)) {
    SpareSamplers expired = take_expired_samplers(monotonic_now());
    lock.unlock();
    expired.clear();
    lock.lock();
    monitor_is_idle_ = true;
    changed_.wait(lock, [&] { return needed() || !spare_samplers_.empty(); });
    monitor_is_idle_ = false;
  }
  return !closed_;
}

void PinnedHandlers::monitor_starvation() {
  const auto first_ring = FaultRing::open(::gettid());  // Later rings then open quickly.
  std::unique_lock lock(mutex_);
  while (wait_for_assignments(lock)) {
    changed_.wait_for(lock, kMonitorRound);
    const Instant now = monotonic_now();
    std::map<const PagedSpace*, uint64_t> steps_in;
    for (Assignment& assignment : assignments_) {
      inspect(assignment.pinned, now);
      const uint64_t so_far = assignment.pinned.steps();
      steps_in[assignment.pinned.space().get()] +=
          so_far - std::exchange(assignment.steps_at_round, so_far);
    }
    for (const auto& [space, steps] : steps_in) {
      arrange_listening(*space, steps, now);
      if (wait_mode() == PinnedHandler::WaitMode::kIdleClass) {
        credit_ = std::min(credit_ + static_cast<int64_t>(steps), kMostCredit);
      }
    }
  }
}

}  // namespace spillway::pager
