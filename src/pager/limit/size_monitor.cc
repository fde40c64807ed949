#include "pager/limit/size_monitor.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "os/threads.h"
#include "pager/limit/surplus.h"

namespace spillway::pager {
namespace {

constexpr Duration kShortestCountInterval = 5ms;
constexpr Duration kLongestCountInterval = 200ms;
constexpr Duration kCountIntervalWithLoan = 50ms;
constexpr int kIntervalPerCountCost = 20;
constexpr uint64_t kResidentGrowthPerMillisecond = 16 * kMiB;
constexpr uint64_t kPagedGrowthPerMillisecond = 4 * kMiB;
constexpr uint64_t kLeastCachesWorthDropping = 4 * kMiB;

// A loan is asked for this far ahead of the program, besides the distance from the limit at which
// the pager would attach. A small container asks no further ahead than its own size.
constexpr uint64_t kLoanAhead = 512 * kMiB;
constexpr uint64_t kLeastLoanStep = 16 * kMiB;
constexpr Duration kKeepUnneededLoanFor = 5s;
// The agent does not answer a request that it cannot meet.
constexpr Duration kPatienceWithAgent = 500ms;

// A page that a parent and its forked children share counts once, as it would if it were resident.
uint64_t evicted_pages(const SpaceRegistry& registry) {
  const std::vector<SpaceRegistry::Pointer> spaces = registry.all();
  std::vector<bool> counted;
  uint64_t pages = 0;
  const auto count = [&](uintptr_t, const Region& region) {
    if (spaces.size() == 1) {
      pages += region.out().size();
      return;
    }
    region.out().for_each([&](size_t page) {
      const auto slot = static_cast<size_t>(region.slot(page));
      counted.resize(std::max(counted.size(), slot + 1));
      pages += counted[slot] ? 0 : 1;
      counted[slot] = true;
    });
  };
  for (const SpaceRegistry::Pointer& space : spaces) {
    if (!space->process().gone()) {
      space->for_each_region(count);
    }
  }
  return pages;
}

uint64_t uncached_bytes(const Cgroup& cgroup) {
  return minus_or_zero(cgroup.usage(), cgroup.breakdown().page_cache);
}

uint64_t kernel_bytes(const Cgroup& cgroup) {
  const MemoryBreakdown kinds = cgroup.breakdown();
  return minus_or_zero(cgroup.usage(), kinds.page_cache + kinds.anonymous + kinds.shared);
}

// Whether the evictor would be at work.
bool is_short(const MemoryBudget::Reading& reading) {
  return reading.unpromised() < reading.watermarks.plenty + reading.slack;
}

Duration time_to_grow(uint64_t bytes, uint64_t per_millisecond) {
  const uint64_t longest = kLongestCountInterval / 1ms;
  return std::chrono::milliseconds(std::min(bytes / per_millisecond, longest));
}

}  // namespace

SizeMonitor::SizeMonitor(const AttachPath& path, ContainerSize& size,
                         const LimitMonitor& limit_monitor)
    : path_(path), size_(size), limit_monitor_(limit_monitor) {
  if (size_.lender() != nullptr) {
    size_.lender()->listen([this](uint64_t granted) { take_grant(granted); });
    path_.budget.expect_loan_until(monotonic_now() + kPatienceWithAgent);
  }
  thread_ = start_thread("size-monitor", [this] { work(); });
}

SizeMonitor::~SizeMonitor() {
  if (size_.lender() != nullptr) {
    size_.lender()->listen({});
  }
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  woken_.notify_one();
  thread_.join();
  path_.budget.expect_loan_until({});
}

void SizeMonitor::take_grant(uint64_t granted) {
  size_.set_granted(granted);
  limit_monitor_.wake();
  const std::lock_guard lock(mutex_);
  has_new_grant_ = true;
  woken_.notify_one();
}

uint64_t SizeMonitor::bytes_in_use() const {
  // Pages that move during the count must not be counted in both places.
  const uint64_t before = uncached_bytes(path_.cgroup);
  const uint64_t evicted = (evicted_pages(path_.spaces) + path_.shared.pages_out()) * kPageSize;
  return evicted == 0 ? before : evicted + std::min(before, uncached_bytes(path_.cgroup));
}

void SizeMonitor::work() {
  uint64_t last_in_use = 0;
  Instant grew_at = monotonic_now();
  for (std::unique_lock lock(mutex_); !closed_;) {
    const bool must_answer = std::exchange(has_new_grant_, false);
    lock.unlock();
    const Instant start = monotonic_now();
    const Duration cpu_before = thread_cpu_time();
    const uint64_t in_use = bytes_in_use();
    const Duration cost = thread_cpu_time() - cpu_before;
    grew_at = in_use > std::exchange(last_in_use, in_use) ? start : grew_at;
    const Duration when_idle = std::min((start - grew_at) / 64, kCountIntervalWithLoan);
    Duration interval = std::max(enforce_total(in_use), when_idle);
    if (size_.lender() != nullptr) {
      const LocalLoan before = loan_;
      interval = std::min(interval, review_loan(in_use, when_idle, start));
      if (must_answer || loan_ != before) {
        size_.lender()->report_loan(loan_);
      }
    }
    interval = std::max({interval, kShortestCountInterval, cost * kIntervalPerCountCost});
    lock.lock();
    woken_.wait_for(lock, interval, [this] { return closed_ || has_new_grant_; });
  }
}

// The surplus is costly to find, and matters only if the container would be killed for it.
uint64_t SizeMonitor::without_surplus(uint64_t in_use) {
  if (in_use <= size_.total()) {
    return in_use;
  }
  if (const Instant now = monotonic_now();
      now > surplus_stale_at_ || minus_or_zero(in_use, surplus_) > size_.total()) {
    surplus_ = surplus_resident_bytes(path_.spaces, path_.shared);
    surplus_stale_at_ = now + kIntervalPerCountCost * (monotonic_now() - now);
    in_use = std::min(in_use, bytes_in_use());
  }
  return minus_or_zero(in_use, surplus_);
}

// One count can be too high, if a process exits or discards memory in the middle of it.
Duration SizeMonitor::enforce_total(uint64_t in_use) {
  in_use =
      without_surplus(in_use) + path_.budget.overhead_beyond_limit() + path_.budget.core_bytes();
  path_.counters.peak_total = std::max(path_.counters.peak_total.load(), in_use);
  const uint64_t total = size_.total();
  if (std::exchange(was_past_total_, in_use > total) && in_use > total) {
    spdlog::critical("{}", engine::describe_kill_past_total(in_use, total));
    path_.counters.killed_past_total = true;
    path_.cgroup.kill_all();
    for (const pid_t stray : path_.spaces.processes()) {  // Their pages have been counted too.
      ::kill(stray, SIGKILL);
    }
    was_past_total_ = false;
  }
  // The kernel's caches of names and inodes are no use of memory, but only dropping them tells.
  if (const uint64_t kernel = was_past_total_ ? kernel_bytes(path_.cgroup) : 0;
      kernel > std::max(in_use - total, kLeastCachesWorthDropping)) {
    path_.cgroup.drop_caches(path_.cgroup.usage());
    was_past_total_ = kernel_bytes(path_.cgroup) + kLeastCachesWorthDropping / 2 > kernel;
  }
  return time_to_grow(minus_or_zero(total, in_use), kPagedGrowthPerMillisecond);
}

Duration SizeMonitor::review_loan(uint64_t in_use, Duration when_idle, Instant now) {
  const uint64_t resident = size_.resident();
  const uint64_t ahead = std::min(kLoanAhead, resident);
  const uint64_t step = round_up(ahead / 2, kLeastLoanStep);
  const uint64_t margin = ahead + path_.budget.attach_distance();
  const uint64_t asks_from = std::max(resident / 2, minus_or_zero(resident, margin));
  const uint64_t most = minus_or_zero(size_.total(), resident);
  const MemoryBudget::Reading reading = path_.budget.measure_without_waiting();
  const uint64_t needed =
      in_use > asks_from || is_short(reading)
          ? std::min(round_up(minus_or_zero(in_use + margin, resident), step), most)
          : 0;
  if (needed >= loan_.wanted || now - loan_needed_at_ > kKeepUnneededLoanFor) {
    loan_.wanted = needed;
    loan_needed_at_ = now;
  }
  // What cannot leave must fit the resident size, or the loan could never be given back.
  if (static_cast<uint64_t>(reading.unpageable_shared) > resident / 2) {
    const uint64_t can_leave =
        reading.breakdown.anonymous + reading.breakdown.shared - reading.unpageable_shared;
    loan_.wanted = std::min(loan_.wanted, round_down(can_leave, kLeastLoanStep));
  }
  const uint64_t allowed = size_.allowed();
  const uint64_t limit = path_.budget.limit();
  loan_.held = minus_or_zero(std::max(allowed, limit), resident);
  loan_.used =
      std::min(round_down(minus_or_zero(uncached_bytes(path_.cgroup), resident), kMiB), loan_.held);
  path_.counters.peak_loan_used = std::max(path_.counters.peak_loan_used.load(), loan_.used);
  review_expectation(reading, now);
  if (limit > allowed) {
    return kShortestCountInterval;  // The agent is waiting to hear that the loan is back.
  }
  const Duration to_attach =
      time_to_grow(minus_or_zero(allowed, in_use + margin - ahead), kResidentGrowthPerMillisecond);
  const bool could_get_more = loan_.held >= loan_.wanted && loan_.wanted < most;
  return std::min(could_get_more ? std::max(to_attach, when_idle) : kLongestCountInterval,
                  loan_.wanted > 0 ? kCountIntervalWithLoan : kLongestCountInterval);
}

// A program can outgrow its limit before the loan has come, or has even been asked for. It then
// waits for that, rather than be paged though it fits.
void SizeMonitor::review_expectation(const MemoryBudget::Reading& reading, Instant now) {
  const uint64_t allowed = size_.allowed();
  const uint64_t has = std::min(allowed, static_cast<uint64_t>(reading.limit));
  if (has >= std::exchange(last_asked_, size_.resident() + loan_.wanted)) {
    unanswered_since_.reset();
  }
  if (allowed < std::exchange(last_allowed_, allowed)) {
    unanswered_since_ = Instant();  // A loan that has just been called is not about to grow.
  }
  if (has < last_asked_) {
    unanswered_since_ = unanswered_since_.value_or(now);
    path_.budget.expect_loan_until(*unanswered_since_ + kPatienceWithAgent);
    return;
  }
  unanswered_since_.reset();
  const bool could_get_more = !is_short(reading) && allowed < size_.total();
  path_.budget.expect_loan_until(could_get_more ? now + kPatienceWithAgent : Instant());
}

}  // namespace spillway::pager
