#pragma once

#include <thread>

#include "pager/accounting/container_size.h"
#include "pager/limit/kernel_caches.h"
#include "pager/limit/overhead.h"
#include "pager/limit/pod_room.h"
#include "pager/limit/stuck_reads.h"
#include "pager/limit/throttle.h"
#include "pager/limit/usage_poller.h"
#include "pager/pages/backing_store.h"
#include "pager/process/cgroups/limit_writes.h"
#include "pager/process/watchdog/watchdog.h"

namespace spillway::pager {

// The thread that keeps the container under its limit when it grows in ways that do not pass
// through the pager. It runs at real-time priority if it may, because it must react before the
// reserve is used up, and it waits for nothing that a program or an ordinary thread can hold up.
class LimitMonitor {
 public:
  // `engage` is called once, when the container first nears its limit.
  LimitMonitor(const AttachPath& path, ContainerSize& size, const BackingStore& backing,
               const EvictionFeedback& feedback, const Watchdog& watchdog,
               std::function<void()> engage);
  // Gives the cgroup its configured limit back.
  ~LimitMonitor();

  // Call it when the allowed size has changed. Thread-safe.
  void wake() const { poller_.interrupt(); }
  // How often it has looked at the cgroup's limit. Thread-safe.
  uint64_t rounds() const { return rounds_; }

 private:
  void work();
  ProcessScanner::Call scan_needed_for(const MemoryBudget::Reading& reading) const;
  void follow_limit(Instant now);
  std::vector<Tracer::PtraceStop> take_over_from_watchdog();
  void approach_allowed_size();
  bool write_limit(int64_t limit);
  void set_gate(int64_t limit);
  void change_limit(int64_t limit);
  void keep_memory_high(const MemoryBudget::Reading& reading, Instant now);
  void break_deadlock(const MemoryBudget::Reading& reading, Instant now);
  bool sleeps_despite_room(const MemoryBudget::Reading& reading, Instant now);
  bool call_thrashes(const MemoryBudget::Reading& reading);
  void give_up_if_hopeless(const MemoryBudget::Reading& reading, Instant now);

  const Cgroup& cgroup_;
  ContainerSize& size_;
  MemoryBudget& budget_;
  const BackingStore& backing_;
  Tracer& tracer_;
  const Watchdog& watchdog_;
  std::optional<LimitWrites> limit_writes_;  // Only if the configured limit is the total.
  UsagePoller poller_;
  ProcessScanner scanner_;
  Throttle throttle_;
  Overhead overhead_;
  KernelCaches kernel_caches_;
  StuckReads stuck_reads_{cgroup_};
  PodRoom pod_room_{cgroup_};
  std::set<ino_t> nested_cgroups_;
  Instant nested_checked_at_{};

  int64_t limit_;  // The cgroup's, but for limit_raised_by_.
  int64_t memory_high_ = 0;
  Instant memory_high_checked_at_{};
  int64_t limit_raised_by_ = 0;
  bool gate_is_set_ = false;
  uint64_t refaulted_before_call_ = 0;
  bool cache_is_stuck_ = false;
  Instant sleepers_checked_at_{};
  Instant had_room_at_ = monotonic_now();
  Instant pageable_at_ = monotonic_now();
  uint64_t pageable_at_round_ = 0;
  bool warned_of_shared_memory_ = false;

  std::atomic<uint64_t> rounds_ = 0;
  std::atomic<bool> closed_ = false;
  std::thread thread_;
};

}  // namespace spillway::pager
