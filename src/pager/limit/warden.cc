#include "pager/limit/warden.h"

#include <spdlog/spdlog.h>

#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr Duration kRoundInARace = 250us;
constexpr Duration kRoundNearLimit = 5ms;
// Both this thread and the census go before all others, so a host's many must not add up to much.
constexpr Duration kRoundInACalm = 25ms;
constexpr int kRoundsPerCalm = 50;
constexpr Duration kRoundFarFromLimit = 100ms;
// systemd lifts the throttle whenever it reloads, or changes another setting of the cgroup.
constexpr Duration kThrottleCheckInterval = 250ms;

constexpr Duration kDeadlockAfter = 20ms;
constexpr Duration kPatienceWithCall = 10s;
constexpr int64_t kOverdraftStep = 2 * kMiB;
constexpr int64_t kLargestOverdraft = 8 * kMiB;
constexpr Duration kHopelessAfter = 3s;
// Ten seconds' worth or more. Time alone proves nothing: the evictor may have been waiting.
constexpr uint64_t kHopelessSweeps = 2000;

std::string cause_and_remedy(const Room::Reading& reading, const Census::Refused& refused) {
  // Every container has a few small processes that are never paged, and they are not to blame.
  if (static_cast<int64_t>(refused.resident_bytes) > reading.limit / 4) {
    return fmt::format("{} belongs to processes that the pager cannot enter, chiefly {}: {}",
                       format_size(refused.resident_bytes), refused.largest, refused.reason);
  }
  const auto shared = static_cast<int64_t>(reading.breakdown.shared);
  return fmt::format(
      "{} of shared memory, {} of the kernel's, and {} that is locked, pinned, mapped from a file "
      "or out of reach; raise the limit",
      format_size(shared), format_size(std::max<int64_t>(reading.unpageable() - shared, 0)),
      format_size(reading.breakdown.anonymous));
}

}  // namespace

Warden::Warden(Services& services, std::function<void()> engage)
    : services_(services),
      watch_(services.cgroup),
      census_(services, std::move(engage), [this] { watch_.interrupt(); }),
      brake_(services, census_),
      thread_(start_thread("warden", [this] { work(); })) {
  run_first(thread_.native_handle());
}

Warden::~Warden() {
  closed_ = true;
  watch_.interrupt();
  thread_.join();
  if (overdraft_ > 0) {
    (void)services_.cgroup.set_limit(services_.room.limit());
  }
}

void Warden::work() {
  bool engaged = false;
  while (!closed_) {
    follow_limit(monotonic_now());
    const Room::Reading reading = services_.room.glance();
    const Instant now = monotonic_now();
    brake_.consider(reading, now);
    engaged |= brake_.applied() || reading.free < reading.levels.adopt;
    if (engaged) {
      census_.request(census_called_for(reading));
      overhead_.review(now);
    }
    if (services_.cgroup.version() == 2) {
      keep_throttle(reading, now);
    }
    break_deadlock(reading, now);
    give_up_if_hopeless(reading, now);
    const bool racing = engaged && brake_.census_overdue(reading);
    const Duration near =
        std::clamp(census_.calm_for() / kRoundsPerCalm, kRoundNearLimit, kRoundInACalm);
    watch_.wait(reading, racing ? kRoundInARace : engaged ? near : kRoundFarFromLimit);
  }
}

Census::Call Warden::census_called_for(const Room::Reading& reading) const {
  if (brake_.applied() || reading.free < reading.levels.alarm) {
    return Census::Call::kPressing;
  }
  return brake_.census_overdue(reading) ? Census::Call::kPrompt : Census::Call::kRoutine;
}

// A limit that somebody else has set replaces the overdraft too.
void Warden::follow_limit(Instant now) {
  const auto limit = static_cast<int64_t>(services_.cgroup.limit().value_or(Room::kUnlimited));
  if (limit != static_cast<int64_t>(services_.room.limit()) + overdraft_) {
    services_.room.set_limit(limit);
    overdraft_ = 0;
    had_room_at_ = now;
  }
}

void Warden::keep_throttle(const Room::Reading& reading, Instant now) {
  bool lifted = false;
  if (now - throttle_checked_at_ > kThrottleCheckInterval) {
    throttle_checked_at_ = now;
    lifted = !services_.cgroup.is_throttled();
  }
  // Under the brake, a throttle would only keep system calls from ending.
  const bool throttled = !census_.starved() && !brake_.applied();
  const int64_t from = reading.limit - (throttled ? reading.levels.alarm : 0);
  if (std::exchange(throttled_from_, from) != from || lifted) {
    (void)services_.cgroup.throttle(from);
  }
}

// Getting into a process takes a little of the container's memory, and so can evicting. If it has
// lost the race and none is left, the only way out is to lend it some for a moment.
void Warden::break_deadlock(const Room::Reading& reading, Instant now) {
  // Page cache counts as free, but the kernel cannot drop what is in use. A thread that it has put
  // to sleep for that does not wake when the use ends, and cannot be stopped for adoption.
  const int64_t unused = reading.limit - reading.usage;
  cache_is_stuck_ = brake_.applied() && unused <= reading.levels.exhausted &&
                    (cache_is_stuck_ || services_.cgroup.has_oom_waiters());
  const int64_t free = cache_is_stuck_ ? unused : reading.free;
  if (free + overdraft_ > reading.levels.exhausted || services_.backing.congested()) {
    had_room_at_ = now;
  }
  int64_t wanted = free > reading.levels.exhausted ? 0 : overdraft_;
  // A call that is still running would use up the loan; without it, it will soon fail.
  const Duration patience = census_.waits_for_a_call() ? kPatienceWithCall : kDeadlockAfter;
  if (now - had_room_at_ > patience && !census_.starved()) {
    wanted = std::min(overdraft_ + kOverdraftStep, kLargestOverdraft);
    had_room_at_ = now;
  }
  if (wanted != overdraft_ && services_.cgroup.set_limit(services_.room.limit() + wanted)) {
    spdlog::debug("the overdraft is now {}", format_size(wanted));
    overdraft_ = wanted;
  }
}

void Warden::give_up_if_hopeless(const Room::Reading& reading, Instant now) {
  const std::string limit = format_size(reading.limit);
  const auto shared = static_cast<int64_t>(reading.breakdown.shared);
  if (shared > reading.limit * 9 / 10 && !std::exchange(warned_of_shared_memory_, true)) {
    spdlog::warn("shared memory cannot be paged, and already takes {} of the limit of {}",
                 format_size(shared), limit);
  }
  const bool full = reading.free <= 2 * reading.levels.exhausted && reading.promised == 0 &&
                    !services_.backing.congested();
  const uint64_t sweeps = services_.room.starved_sweeps();
  if (!full || reading.unpageable() <= reading.limit * 15 / 16) {
    had_hope_at_ = now;
  }
  if (!full || !census_.starved()) {
    had_hope_at_sweep_ = sweeps;
  }
  if (now - had_hope_at_ > kHopelessAfter || sweeps - had_hope_at_sweep_ > kHopelessSweeps) {
    spdlog::error("killing the container: its limit of {} is full of what cannot be paged: {}",
                  limit, cause_and_remedy(reading, census_.refused()));
    brake_.release();
    services_.cgroup.kill_all();
    had_hope_at_ = monotonic_now();
    had_hope_at_sweep_ = sweeps;
  }
}

}  // namespace spillway::pager
