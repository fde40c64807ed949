#include "pager/limit/limit_monitor.h"

#include <spdlog/spdlog.h>

#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr Duration kRoundWhenGrowing = 250us;
constexpr Duration kRoundNearLimit = 5ms;
// This thread and the scanner run at real-time priority, so on a host with many pagers they must
// not wake often.
constexpr Duration kRoundWhenInactive = 25ms;
constexpr int kRoundsPerInactivity = 50;
constexpr Duration kRoundFarFromLimit = 100ms;
// systemd resets memory.high whenever it reloads, or changes another setting of the cgroup.
constexpr Duration kMemoryHighCheckInterval = 250ms;
constexpr Duration kNestedCheckInterval = 250ms;
constexpr Duration kSleeperCheckInterval = 100ms;

// The kernel drops page cache as the limit falls, and this thread must not wait long for that.
constexpr int64_t kLimitLoweringStep = 32 * kMiB;

constexpr Duration kPatienceWithWatchdog = 5s;
constexpr Duration kDeadlockAfter = 20ms;
constexpr Duration kPatienceWithCall = 10s;
constexpr int64_t kLimitRaiseStep = 2 * kMiB;
constexpr int64_t kLargestLimitRaise = 8 * kMiB;
constexpr Duration kHopelessAfter = 3s;
// Ten seconds' worth or more. Time alone proves nothing: the evictor may have been waiting.
constexpr uint64_t kHopelessRounds = 2000;

std::string cause_and_remedy(const MemoryBudget::Reading& reading,
                             const ProcessScanner::Refused& refused) {
  // Every container has a few small processes that are never paged, and they are not to blame.
  if (static_cast<int64_t>(refused.resident_bytes) > reading.limit / 4) {
    return fmt::format("{} belongs to processes that the pager cannot enter, chiefly {}: {}",
                       format_size(refused.resident_bytes), refused.largest, refused.reason);
  }
  const auto shared = static_cast<int64_t>(reading.breakdown.shared);
  return fmt::format(
      "{} of shared memory, {} of the kernel's, and {} that is locked, pinned, sealed, "
      "read-only, mapped from a file or out of reach; raise the limit",
      format_size(shared),
      format_size(std::max<int64_t>(reading.unpageable() - reading.unpageable_shared, 0)),
      format_size(reading.breakdown.anonymous));
}

}  // namespace

LimitMonitor::LimitMonitor(const AttachPath& path, ContainerSize& size, const BackingStore& backing,
                           const EvictionFeedback& feedback, const Watchdog& watchdog,
                           std::function<void()> engage)
    : cgroup_(path.cgroup),
      size_(size),
      budget_(path.budget),
      backing_(backing),
      tracer_(path.tracer),
      watchdog_(watchdog),
      limit_writes_(size.configured_is_total() ? std::optional<LimitWrites>(path.cgroup)
                                               : std::nullopt),
      poller_(path.cgroup),
      scanner_(path, std::move(engage), [this] { poller_.interrupt(); }),
      throttle_(path.cgroup, path.budget, path.tracer, path.counters, scanner_),
      overhead_(path.budget, path.spaces, feedback),
      kernel_caches_(path.cgroup),
      nested_cgroups_(path.cgroup.nested()),
      limit_(static_cast<int64_t>(path.budget.limit())),
      thread_(start_thread("limit-monitor", [this] { work(); })) {
  run_first(thread_.native_handle());
}

LimitMonitor::~LimitMonitor() {
  closed_ = true;
  poller_.interrupt();
  thread_.join();
  if (cgroup_.version() == 1) {
    cgroup_.unthrottle_nested(nested_cgroups_);
  }
  follow_limit(monotonic_now());
  if (limit_ + limit_raised_by_ != static_cast<int64_t>(size_.configured())) {
    (void)cgroup_.set_limit(size_.configured());
  }
  set_gate(0);
}

void LimitMonitor::work() {
  bool engaged = false;
  while (!closed_) {
    if (gate_is_set_ && watchdog_.has_died()) {
      watchdog_.limit_gate()->abandon();
    } else if (gate_is_set_) {
      watchdog_.resume_if_stopped();  // Whoever opens the limit's file waits for it.
    }
    follow_limit(monotonic_now());
    approach_allowed_size();
    ++rounds_;
    std::vector<Tracer::PtraceStop> thawed = take_over_from_watchdog();
    const MemoryBudget::Reading reading = budget_.measure_without_waiting();
    const Instant now = monotonic_now();
    throttle_.consider(reading, now);
    thawed.clear();
    if (size_.is_in_pod()) {
      const auto unpageable = static_cast<uint64_t>(std::max<int64_t>(reading.unpageable(), 0));
      size_.set_pod_room(pod_room_.review(size_.configured(), unpageable, now));
    }
    if (!engaged && (throttle_.applied() || reading.free < reading.watermarks.attach)) {
      watchdog_.record()->engaged = true;
      engaged = true;
    }
    if (engaged) {
      scanner_.request(scan_needed_for(reading));
      overhead_.review(now);
      stuck_reads_.review(reading, now);
    }
    if (cgroup_.version() == 2) {
      keep_memory_high(reading, now);
    } else if (now - nested_checked_at_ > kNestedCheckInterval) {
      nested_checked_at_ = now;
      cgroup_.unthrottle_nested(nested_cgroups_);
    }
    kernel_caches_.review(reading, now);
    break_deadlock(reading, now);
    give_up_if_hopeless(reading, now);
    const bool racing = engaged && throttle_.scan_overdue(reading);
    const Duration near = reading.excess > 0
                              ? kRoundNearLimit
                              : std::clamp(scanner_.inactive_for() / kRoundsPerInactivity,
                                           kRoundNearLimit, kRoundWhenInactive);
    poller_.wait(reading, racing                          ? kRoundWhenGrowing
                          : engaged || reading.excess > 0 ? near
                                                          : kRoundFarFromLimit);
  }
}

ProcessScanner::Call LimitMonitor::scan_needed_for(const MemoryBudget::Reading& reading) const {
  if (throttle_.applied() || reading.free < reading.watermarks.alarm) {
    return ProcessScanner::Call::kPressing;
  }
  return throttle_.scan_overdue(reading) ? ProcessScanner::Call::kPrompt
                                         : ProcessScanner::Call::kRoutine;
}

// A limit that somebody else has set also replaces what break_deadlock() has added.
void LimitMonitor::follow_limit(Instant now) {
  const auto expected = static_cast<uint64_t>(limit_ + limit_raised_by_);
  const std::optional<uint64_t> limit = limit_writes_
                                            ? limit_writes_->new_limit(expected)
                                            : cgroup_.limit().value_or(MemoryBudget::kUnlimited);
  if (limit && (limit_writes_ || limit != expected)) {
    size_.set_configured(*limit);
    limit_ = static_cast<int64_t>(*limit);
    set_gate(limit_);
    limit_raised_by_ = 0;
    had_room_at_ = now;
  }
  budget_.set_limit(limit_);
}

// The watchdog has frozen the container while the pager was stopped. Stopping its threads before
// they run again lets the Tracer complete the calls that were cut short.
std::vector<Tracer::PtraceStop> LimitMonitor::take_over_from_watchdog() {
  using Frozen = PagerRecord::Frozen;
  const PagerRecord& record = watchdog_.record();
  std::vector<Tracer::PtraceStop> stops;
  if (record->frozen == Frozen::kNo) {
    return stops;
  }
  for (const Instant deadline = monotonic_now() + kPatienceWithWatchdog;
       record->frozen == Frozen::kUnderWay && monotonic_now() < deadline;) {
    std::this_thread::sleep_for(1ms);
  }
  for (const pid_t process : cgroup_.processes()) {
    stops.push_back(tracer_.stop(process, "until there is room under the limit"));
  }
  record.leave_owners_pause();  // The watchdog may be stopped too.
  record.thaw(cgroup_);
  had_room_at_ = pageable_at_ = monotonic_now();
  return stops;
}

// A limit below what is in use would have the kernel kill (v2) or refuse (v1). So the evictor makes
// the room first, and the limit follows.
void LimitMonitor::approach_allowed_size() {
  const bool writer_waits = monotonic_now() < watchdog_.record()->limit_wanted_back_until.load();
  const auto allowed = static_cast<int64_t>(
      std::min(size_.allowed(), writer_waits ? size_.configured() : MemoryBudget::kUnlimited));
  if (allowed > limit_) {
    change_limit(allowed);
  } else if (allowed < limit_) {
    budget_.set_excess(limit_ - allowed);
    const MemoryBudget::Reading reading = budget_.measure_without_waiting();
    const bool fits = reading.free - reading.excess >= reading.usual_watermarks.alarm;
    const int64_t safe = fits ? allowed : limit_ - reading.free + reading.usual_watermarks.far;
    const int64_t next = std::max({allowed, safe, reading.usage - 2 * kLimitLoweringStep});
    if (next == allowed || next < limit_ - kLimitLoweringStep) {
      change_limit(static_cast<int64_t>(round_down(next, kPageSize)));
    }
  }
  budget_.set_excess(std::max<int64_t>(limit_ - allowed, 0));
}

void LimitMonitor::change_limit(int64_t limit) {
  if (cgroup_.version() == 2 && limit < limit_) {
    (void)cgroup_.throttle(limit);  // Unlike memory.max, this drops page cache and never kills.
    memory_high_ = limit;
    if (static_cast<int64_t>(cgroup_.usage()) > limit) {
      return;
    }
  }
  set_gate(std::max(limit, limit_));
  if (write_limit(limit + limit_raised_by_)) {
    limit_ = limit;
    budget_.set_limit(limit);
  }
  set_gate(limit_);
}

bool LimitMonitor::write_limit(int64_t limit) {
  if (limit_writes_ && !limit_writes_->is_settled_at(limit_ + limit_raised_by_)) {
    return false;
  }
  const bool written = static_cast<bool>(cgroup_.set_limit(limit));
  if (written && limit_writes_) {
    limit_writes_->note_own_write();
  }
  return written;
}

void LimitMonitor::set_gate(int64_t limit) {
  const bool raised = limit > static_cast<int64_t>(size_.configured());
  if (const LimitGate* gate = watchdog_.limit_gate();
      gate != nullptr && std::exchange(gate_is_set_, raised) != raised) {
    gate->set_raised(raised);
  }
}

void LimitMonitor::keep_memory_high(const MemoryBudget::Reading& reading, Instant now) {
  bool replaced = false;
  if (now - memory_high_checked_at_ > kMemoryHighCheckInterval) {
    memory_high_checked_at_ = now;
    replaced = !cgroup_.is_throttled_from(memory_high_);
  }
  // While processes are being stopped, memory.high would only keep system calls from ending.
  // So it would if it lay below a limit that has been raised for them.
  const bool throttled = !scanner_.starved() && !throttle_.applied();
  const int64_t from = reading.limit + (throttled ? -reading.watermarks.alarm : limit_raised_by_);
  if (std::exchange(memory_high_, from) != from || replaced) {
    (void)cgroup_.throttle(from);
  }
}

// Attaching to a process takes a little of the container's memory, and so can evicting. If none is
// left, the only way out is to raise the hard limit for a moment.
void LimitMonitor::break_deadlock(const MemoryBudget::Reading& reading, Instant now) {
  // Page cache counts as free, but the kernel cannot drop what is in use. A thread that it has put
  // to sleep for that does not wake when the use ends, and cannot be stopped to be attached to.
  const int64_t unused = reading.limit - reading.usage;
  cache_is_stuck_ = throttle_.applied() && unused <= reading.watermarks.exhausted &&
                    (cache_is_stuck_ || cgroup_.has_oom_waiters());
  const int64_t free = cache_is_stuck_ ? unused : reading.free;
  if (free + limit_raised_by_ > reading.watermarks.exhausted || backing_.congested()) {
    had_room_at_ = now;
  }
  const int64_t whole_steps = limit_raised_by_ / kLimitRaiseStep * kLimitRaiseStep;
  int64_t wanted = free > reading.watermarks.exhausted ? 0 : whole_steps;
  if (call_thrashes(reading) && free > reading.watermarks.exhausted) {
    wanted = kLargestLimitRaise - kLimitRaiseStep;
  }
  // A call that is still running would use up the extra memory; without it, it will soon fail.
  const Duration patience = scanner_.waits_for_a_call() ? kPatienceWithCall : kDeadlockAfter;
  if (now - had_room_at_ > patience && (!scanner_.starved() || throttle_.applied())) {
    wanted = std::min(whole_steps + kLimitRaiseStep, kLargestLimitRaise);
    had_room_at_ = now;
  }
  if (limit_raised_by_ == whole_steps && sleeps_despite_room(reading, now)) {
    wanted = std::max(wanted, limit_raised_by_ + static_cast<int64_t>(kPageSize));
  }
  if (wanted != limit_raised_by_ && write_limit(limit_ + wanted)) {
    spdlog::debug("the limit is now raised by {}", format_size(wanted));
    limit_raised_by_ = wanted;
  }
}

// On cgroup v1, a thread that sleeps at the limit wakes only when a page is freed or the limit
// rises. It sleeps through room that comes just before, or from the charges that processors keep in
// stock; and until it wakes, the pager cannot attach to its process and free a page.
bool LimitMonitor::sleeps_despite_room(const MemoryBudget::Reading& reading, Instant now) {
  if (reading.limit + limit_raised_by_ - reading.usage <= reading.watermarks.exhausted ||
      now - sleepers_checked_at_ < kSleeperCheckInterval) {
    return false;
  }
  sleepers_checked_at_ = now;
  return cgroup_.has_oom_waiters();
}

// The pager cannot attach to a process until its call has ended. If that is a long read, and the
// cache is smaller than the kernel's read-ahead, each read-ahead drops its own first pages, and the
// call gains a page at a time.
bool LimitMonitor::call_thrashes(const MemoryBudget::Reading& reading) {
  const uint64_t refaulted = reading.breakdown.refaulted;
  if (!scanner_.waits_for_a_call()) {
    refaulted_before_call_ = refaulted;
  }
  return std::cmp_greater(minus_or_zero(refaulted, refaulted_before_call_), kLargestLimitRaise);
}

void LimitMonitor::give_up_if_hopeless(const MemoryBudget::Reading& reading, Instant now) {
  const std::string limit = format_size(reading.limit);
  const int64_t shared = reading.unpageable_shared;
  // Anonymous shared memory counts as such until it is registered, so it takes starvation to tell.
  if (shared > reading.limit * 9 / 10 && budget_.starved() &&
      !std::exchange(warned_of_shared_memory_, true)) {
    spdlog::warn("shared memory that cannot be paged already takes {} of the limit of {}",
                 format_size(shared), limit);
  }
  const bool worth_waiting = static_cast<int64_t>(reading.breakdown.shared) > reading.limit / 16 &&
                             scanner_.shared_memory_may_yet_leave();
  const bool full = reading.free <= 2 * reading.watermarks.exhausted && reading.promised == 0 &&
                    !backing_.congested() && !worth_waiting;
  const uint64_t rounds = budget_.starved_rounds();
  if (!full || reading.unpageable() <= reading.limit * 15 / 16) {
    pageable_at_ = now;
  }
  if (!full || !scanner_.starved()) {
    pageable_at_round_ = rounds;
  }
  if ((now - pageable_at_ > kHopelessAfter || rounds - pageable_at_round_ > kHopelessRounds) &&
      !kernel_caches_.are_being_dropped()) {
    spdlog::critical("killing the container: its limit of {} is full of what cannot be paged: {}",
                     limit, cause_and_remedy(reading, scanner_.refused()));
    throttle_.release();
    cgroup_.kill_all();
    pageable_at_ = monotonic_now();
    pageable_at_round_ = rounds;
  }
}

}  // namespace spillway::pager
