#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/clock.h"
#include "container/cgroups/cgroup.h"

namespace spillway::pager {

// How much of its limit the container has left, counting page cache as free, and the watermarks at
// which the pager acts. Every page that the pager puts in is charged here first. Thread-safe.
//
// The reserve is for growth that the pager does not see coming: a new mapping, a new process, a
// copy on write. It has to last until the LimitMonitor has reacted.
class MemoryBudget {
 public:
  static constexpr uint64_t kUnlimited = Cgroup::kUnlimited;

  // In bytes free, from most to least.
  struct Watermarks {
    int64_t far;           // Above this, no growth is fast enough to matter.
    int64_t attach;        // Below this, the pager attaches to processes.
    int64_t registration;  // Below this, it registers their mappings.
    int64_t plenty;        // The evictor stops above this.
    int64_t reserve;       // The evictor starts below this.
    int64_t admit;         // Faults wait rather than go below this.
    int64_t alarm;         // Below this, untracked memory is growing: scan for it at once.
    int64_t throttle;      // Below this, growing processes are stopped with ptrace.
    int64_t exhausted;     // The kernel is refusing memory, or about to.
  };

  struct Reading {
    int64_t limit = 0;
    int64_t excess = 0;  // See set_excess().
    int64_t usage = 0;
    int64_t free = 0;
    int64_t promised = 0;  // The part of `free` that is set aside for pages on their way in.
    int64_t admitted = 0;  // The sum of all that has ever been taken.
    int64_t slack = 0;     // What the evictor should free beyond its watermarks, if it can.
    MemoryBreakdown breakdown;
    int64_t unpageable_shared = 0;  // The part of the shared memory that cannot be evicted.
    Watermarks watermarks{};
    Watermarks usual_watermarks{};  // The watermarks without enlarge_reserve(), the allowance or
                                    // the overhead.

    int64_t unpromised() const { return free - promised; }
    // That, and the kernel's own memory.
    int64_t unpageable() const;
  };

  MemoryBudget(const Cgroup& cgroup, uint64_t limit);

  // Reads the cgroup's counters, and wakes the evictor or waiting faults if that is called for.
  Reading measure();
  // The same, but if another thread is measuring, it leaves the waking to that one, and never
  // waits.
  Reading measure_without_waiting();
  void set_limit(uint64_t bytes);
  // Mappings that are left unregistered on purpose can grow by this much, so the reserve does too.
  void set_allowance(int64_t bytes) { allowance_ = bytes; }
  int64_t allowance() const { return allowance_; }
  // See MappingSlack. No fault waits for it.
  void set_slack(int64_t bytes) { slack_ = bytes; }
  // So much of the pager's own memory counts inside the limit, and is kept free too.
  void set_overhead(int64_t bytes) { overhead_ = bytes; }
  // The rest of it, for which the limit has no room. It counts towards the total.
  void set_overhead_beyond_limit(uint64_t bytes) { overhead_beyond_limit_ = bytes; }
  uint64_t overhead_beyond_limit() const { return overhead_beyond_limit_; }
  // See CoresInMemory. It is kept free under the limit, and counts towards the total.
  void add_core_bytes(int64_t bytes) { core_bytes_ += bytes; }
  uint64_t core_bytes() const { return core_bytes_; }
  // The limit is to be lowered by this much. Until then faults wait, and pages are evicted, as if
  // it had been.
  void set_excess(int64_t bytes) { excess_ = bytes; }
  // Until then the limit is about to rise by a local loan, so a shortage is to be waited out.
  void expect_loan_until(Instant until) { loan_expected_until_ = until; }
  bool expects_loan() const {
    return excess_ == 0 && monotonic_now() < loan_expected_until_.load();
  }
  // The size of the shared objects that can be evicted from.
  void set_evictable_shared(int64_t bytes) { evictable_shared_ = bytes; }
  // See UnpageableMemory. The reserve then leaves room in the rest of the limit.
  void set_unpageable(int64_t bytes) { unpageable_ = bytes; }
  // For a while, lets the reserve take half of a small limit rather than a quarter.
  void enlarge_reserve();

  // Whether pages could come in without any having to leave.
  bool plentiful() const { return free_ > plentiful_above_; }
  uint64_t limit() const { return limit_; }

  // A page-in that a thread is waiting for may have room that is kept from read-ahead and from new
  // memory, so that it does not queue behind a burst of those.
  enum class Priority : uint8_t { kFault, kBulk };
  bool has(uint64_t pages, Priority priority = Priority::kFault) const;
  // With more than this free, the pager leaves the processes alone.
  uint64_t attach_distance() const { return watermarks_for(limit_, 0, false).far; }

  // False if there was no room within `patience`. Call settle() once the pages are in, or are not
  // going to be.
  bool take(uint64_t pages, Priority priority, Duration patience);
  void take_regardless(uint64_t pages);
  void settle(uint64_t pages);

  // For the evictor: sleeps until free memory is below the reserve, or well below it, but not
  // beyond the deadline. False once close() has been called.
  enum class Need : uint8_t { kShortage, kFallingBehind };
  bool wait_for(Need need, Instant deadline);
  // Says whether the evictor finds nothing to evict. Once that has lasted, the budget is starved,
  // and faults may use up the reserve.
  void set_starved(bool starved);
  // Until then, ignores reports of starvation: the ProcessScanner is about to find pages to evict.
  void expect_victims_until(Instant until) { victims_expected_until_ = until; }
  bool expects_victims() const { return monotonic_now() < victims_expected_until_.load(); }
  // Lets faults use up the reserve, even if pages could be evicted.
  void give_up_reserve() { reserve_ = Reserve::kGivenUp; }
  // The same while a debugger keeps pages from leaving, until the next set_starved().
  void lend_reserve() { reserve_ = Reserve::kLent; }
  enum class Reserve : uint8_t { kKept, kGivenUp, kLent };
  Reserve reserve() const { return reserve_; }
  bool starved() const { return reserve_ != Reserve::kKept; }
  // How many of the evictor's rounds have ended in starvation.
  uint64_t starved_rounds() const { return starved_rounds_; }
  void close();

 private:
  Reading read(const MemoryBreakdown& breakdown) const;
  void announce(const Reading& reading);
  void call_for_eviction();
  bool reserve_enlarged() const { return monotonic_now() < reserve_enlarged_until_.load(); }
  static Watermarks watermarks_for(int64_t limit, int64_t unpageable, bool reserve_enlarged);

  const Cgroup& cgroup_;
  std::atomic<int64_t> limit_;
  std::atomic<int64_t> allowance_ = 0;
  std::atomic<int64_t> slack_ = 0;
  std::atomic<int64_t> overhead_ = 0;
  std::atomic<uint64_t> overhead_beyond_limit_ = 0;
  std::atomic<int64_t> core_bytes_ = 0;
  std::atomic<int64_t> excess_ = 0;
  std::atomic<int64_t> evictable_shared_ = 0;
  std::atomic<int64_t> unpageable_ = 0;
  std::atomic<int64_t> free_ = 0;       // As last measured, less what has been taken since.
  std::atomic<int64_t> unsettled_ = 0;  // Taken, but not yet to be seen in the kernel's figure.
  std::atomic<int64_t> admitted_ = 0;
  std::atomic<int64_t> plentiful_above_ = 0;
  std::atomic<int64_t> short_below_ = 0;
  std::atomic<int64_t> behind_below_ = 0;
  std::atomic<int64_t> admit_above_ = 0;
  std::atomic<int64_t> kept_for_faults_ = 0;
  std::atomic<Instant> reserve_enlarged_until_{};
  std::atomic<Instant> victims_expected_until_{};
  std::atomic<Instant> loan_expected_until_{};
  std::atomic<Instant> doubted_since_ = Instant::max();
  std::atomic<Instant> believe_starvation_until_{};
  std::atomic<Reserve> reserve_ = Reserve::kKept;
  std::atomic<uint64_t> starved_rounds_ = 0;

  std::mutex mutex_;
  std::condition_variable shortage_;
  std::condition_variable falling_behind_;
  std::condition_variable relief_;
  MemoryBreakdown breakdown_;
  Instant breakdown_at_{};
  bool closed_ = false;
};

}  // namespace spillway::pager
