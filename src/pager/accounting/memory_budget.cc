#include "pager/accounting/memory_budget.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/size.h"

namespace spillway::pager {
namespace {

// Eight threads fill this in about two milliseconds, a few times the LimitMonitor's reaction time.
constexpr int64_t kUsualReserve = 32 * kMiB;
constexpr int64_t kLeastReserve = 2 * kMiB;
constexpr Duration kEnlargeReserveFor = 1s;
// On crowded cores, pages that can leave only while their process is stopped may take a while.
// Where memory has proved unpageable, though, the program should not wait so long each time.
constexpr Duration kDoubtStarvationFor = 2s;
constexpr Duration kBelieveStarvationFor = 30s;
constexpr Duration kBreakdownLifetime = 1ms;

int64_t bytes_of(uint64_t pages) {
  return static_cast<int64_t>(pages * kPageSize);
}

// The reserve is at most one of so many parts of what can be paged.
int64_t parts_for(bool reserve_enlarged) {
  return reserve_enlarged ? 2 : 4;
}

}  // namespace

int64_t MemoryBudget::Reading::unpageable() const {
  return usage -
         static_cast<int64_t>(breakdown.page_cache + breakdown.anonymous + breakdown.shared) +
         unpageable_shared;
}

MemoryBudget::MemoryBudget(const Cgroup& cgroup, uint64_t limit)
    : cgroup_(cgroup), limit_(static_cast<int64_t>(limit)) {
  measure();
}

MemoryBudget::Watermarks MemoryBudget::watermarks_for(int64_t limit, int64_t unpageable,
                                                      bool reserve_enlarged) {
  const int64_t wanted = std::max(kUsualReserve, limit / 64);
  const int64_t parts = parts_for(reserve_enlarged);
  // In steps of 1 MiB, or the watermarks would change with every reading.
  const auto affordable =
      static_cast<int64_t>(round_up(std::max(limit - unpageable, int64_t{0}) / parts, kMiB));
  const int64_t reserve = std::max(std::min(wanted, affordable), kLeastReserve);
  return {.far = 4 * wanted,
          .attach = std::min(4 * wanted, limit * 3 / 4),
          .registration = std::min(2 * wanted, reserve_enlarged ? limit * 3 / 4 : limit / 2),
          .plenty = reserve + reserve / 8,
          .reserve = reserve,
          .admit = reserve * 3 / 4,
          .alarm = reserve * 5 / 8,
          .throttle = reserve / 2,
          .exhausted = kLeastReserve / 4};
}

MemoryBudget::Reading MemoryBudget::read(const MemoryBreakdown& breakdown) const {
  Reading reading{.limit = limit_,
                  .excess = excess_,
                  .promised = unsettled_,
                  .admitted = admitted_,
                  .slack = slack_,
                  .breakdown = breakdown};
  reading.usage = static_cast<int64_t>(cgroup_.usage());
  // The programs' own code is cache too, but they would stall on it if it went.
  const auto cache = static_cast<int64_t>(breakdown.page_cache);
  const auto mapped =
      static_cast<int64_t>(breakdown.mapped_cache) - static_cast<int64_t>(breakdown.shared);
  const int64_t droppable = cache - std::clamp<int64_t>(mapped, 0, std::min(cache, limit_ / 16));
  reading.free = reading.limit - reading.usage + droppable;
  const int64_t shared =
      std::max<int64_t>(static_cast<int64_t>(breakdown.shared) - evictable_shared_, 0);
  reading.unpageable_shared = shared;
  const int64_t coming_limit = std::max<int64_t>(reading.limit - reading.excess, 0);
  // Beside other kinds than shared memory, the reserve shrinks only so far as to leave an eighth of
  // the limit for what can be paged: a smaller one loses more bursts.
  const int64_t rest = coming_limit - std::min(unpageable_.load(), reading.limit - reading.free);
  const auto watermarks = [&](bool enlarged) {
    const int64_t room = std::max(rest, parts_for(enlarged) * (rest - coming_limit / 8));
    return watermarks_for(coming_limit, std::max(shared, coming_limit - room), enlarged);
  };
  reading.watermarks = watermarks(reserve_enlarged());
  const int64_t more = allowance_ + overhead_ + core_bytes_ + reading.excess;
  for (const auto level : {&Watermarks::far, &Watermarks::attach, &Watermarks::registration,
                           &Watermarks::plenty, &Watermarks::reserve, &Watermarks::admit}) {
    reading.watermarks.*level += more;
  }
  reading.usual_watermarks = watermarks(false);
  return reading;
}

MemoryBudget::Reading MemoryBudget::measure_without_waiting() {
  const Reading reading = read(cgroup_.breakdown());
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    breakdown_ = reading.breakdown;
    breakdown_at_ = monotonic_now();
    announce(read(breakdown_));
  }
  return reading;
}

MemoryBudget::Reading MemoryBudget::measure() {
  const std::lock_guard lock(mutex_);
  if (const Instant now = monotonic_now(); now - breakdown_at_ > kBreakdownLifetime) {
    breakdown_ = cgroup_.breakdown();
    breakdown_at_ = now;
  }
  const Reading reading = read(breakdown_);
  announce(reading);
  return reading;
}

void MemoryBudget::announce(const Reading& reading) {
  free_ = reading.unpromised();
  plentiful_above_ = reading.watermarks.plenty + reading.watermarks.reserve / 2 + reading.slack;
  short_below_ = reading.watermarks.reserve + reading.slack;
  admit_above_ = starved() ? reading.watermarks.exhausted / 2 : reading.watermarks.admit;
  kept_for_faults_ = starved() ? 0 : (reading.watermarks.reserve - reading.watermarks.admit) / 4;
  behind_below_ =
      (reading.watermarks.reserve + reading.watermarks.admit) / 2 + reading.slack * 3 / 4;
  call_for_eviction();
  if (free_ > admit_above_) {
    relief_.notify_all();
  }
}

void MemoryBudget::set_limit(uint64_t bytes) {
  limit_ = static_cast<int64_t>(bytes);
}

bool MemoryBudget::has(uint64_t pages, Priority priority) const {
  return free_ - bytes_of(pages) >=
         admit_above_ + (priority == Priority::kBulk ? kept_for_faults_.load() : 0);
}

bool MemoryBudget::take(uint64_t pages, Priority priority, Duration patience) {
  if (!has(pages, priority)) {
    measure();
    std::unique_lock lock(mutex_);
    if (!relief_.wait_for(lock, patience, [&] { return has(pages, priority) || closed_; })) {
      return false;
    }
  }
  take_regardless(pages);
  return true;
}

void MemoryBudget::take_regardless(uint64_t pages) {
  unsettled_ += bytes_of(pages);
  admitted_ += bytes_of(pages);
  const int64_t before = free_.fetch_sub(bytes_of(pages));
  const auto crossed = [&](int64_t level) {
    return before >= level && before - bytes_of(pages) < level;
  };
  if (crossed(short_below_) || crossed(behind_below_)) {
    const std::lock_guard lock(mutex_);
    call_for_eviction();
  }
}

void MemoryBudget::call_for_eviction() {
  if (free_ < short_below_) {
    shortage_.notify_one();
  }
  if (free_ < behind_below_) {
    falling_behind_.notify_all();
  }
}

void MemoryBudget::settle(uint64_t pages) {
  unsettled_ -= bytes_of(pages);
}

bool MemoryBudget::wait_for(Need need, Instant deadline) {
  std::unique_lock lock(mutex_);
  std::condition_variable& change = need == Need::kShortage ? shortage_ : falling_behind_;
  const std::atomic<int64_t>& level = need == Need::kShortage ? short_below_ : behind_below_;
  const auto is_needed = [&] { return free_ < level || closed_; };
  if (deadline == Instant::max()) {
    change.wait(lock, is_needed);
  } else {
    change.wait_for(lock, deadline - monotonic_now(), is_needed);
  }
  return !closed_;
}

void MemoryBudget::set_starved(bool starved) {
  const Instant now = monotonic_now();
  if (!starved || reserve_ == Reserve::kLent) {
    reserve_ = Reserve::kKept;
    doubted_since_ = Instant::max();
    return;
  }
  if (expects_victims()) {
    return;
  }
  const bool was_enlarged = reserve_enlarged();
  reserve_enlarged_until_ = Instant();  // It may only be the larger reserve that cannot be had.
  doubted_since_ = std::min(doubted_since_.load(), now);
  const bool believed =
      now - doubted_since_.load() > kDoubtStarvationFor || now < believe_starvation_until_.load();
  if (believed && !was_enlarged) {
    if (reserve_ == Reserve::kKept) {
      spdlog::debug("nothing can be evicted, so the reserve is given up");
    }
    give_up_reserve();
    ++starved_rounds_;
    believe_starvation_until_ = now + kBelieveStarvationFor;
  }
}

void MemoryBudget::enlarge_reserve() {
  reserve_enlarged_until_ = monotonic_now() + kEnlargeReserveFor;
}

void MemoryBudget::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  shortage_.notify_all();
  falling_behind_.notify_all();
  relief_.notify_all();
}

}  // namespace spillway::pager
