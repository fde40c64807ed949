#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <thread>

#include "pager/faults/pinned_handler.h"

namespace spillway::pager {

// Decides which threads get a PinnedHandler, and how it waits. Thread-safe.
//
// A starvation monitor unpins the handlers that get no processor in SCHED_IDLE. Where that costs
// more than pinning gains, they use sched_yield() for a while instead: with all cores busy, the
// program's thread has no free one to be woken on.
class PinnedHandlers {
 public:
  PinnedHandlers(SpaceRegistry& spaces, size_t most);
  ~PinnedHandlers();

  // An unpinned fault thread has served a fault of this thread's. Makes it that thread's pinned
  // handler if that seems worthwhile; it must then call end().
  PinnedHandler* consider(const SpaceRegistry::Pointer& space, pid_t inner_thread);
  void end(PinnedHandler& pinned);

  PinnedHandler::WaitMode wait_mode() const;

  // A thread may have no pinned handler because the cores are busy, or its faults slow. Its
  // pointers are worth following all the same, so then any fault thread may borrow its sampler for
  // one fault.
  void note_random_fetch(Duration took);
  void use_sampler(const PagedSpace& space, pid_t inner_thread,
                   const std::function<void(FaultSampler&)>& use);

 private:
  struct Assignment {
    Assignment(const SpaceRegistry::Pointer& space, pid_t inner_thread, pid_t thread,
               std::optional<FaultSampler> sampler)
        : pinned(space, inner_thread, thread, std::move(sampler)) {}

    PinnedHandler pinned;
    uint64_t steps_at_round = 0;
    std::optional<uint64_t> steps_at_miss;  // When another server last served its thread.
    Instant missing_since{};
  };

  struct LastFault {
    const PagedSpace* space = nullptr;
    pid_t thread = 0;
    Instant at{};
    int streak = 0;
  };

  // A thread that has lost its pinned handler usually gets another soon.
  struct SpareSampler {
    FaultSampler sampler;
    const PagedSpace* space;
    pid_t inner_thread;
    Instant since;
  };

  using SpareSamplers = std::multimap<pid_t, SpareSampler>;

  std::optional<FaultSampler> take_spare_sampler(pid_t thread);
  SpareSamplers::node_type take_or_open_sampler(const PagedSpace& space, pid_t inner_thread);
  SpareSamplers take_expired_samplers(Instant now);
  bool faults_often(const PagedSpace& space, pid_t inner_thread, Instant now);
  bool several_fault(Instant now) const;
  void note_starved(PinnedHandler& pinned, Instant now);
  bool wait_for_assignments(std::unique_lock<std::mutex>& lock);
  void monitor_starvation();
  void inspect(PinnedHandler& pinned, Instant now);
  void arrange_listening(const PagedSpace& space, uint64_t steps, Instant now);

  SpaceRegistry& spaces_;
  const size_t most_;
  cpu_set_t all_cores_{};
  std::atomic<Instant> yield_until_{};
  std::atomic<int> slowness_ = 0;  // Slow fetches lately, less quick ones.

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Assignment> assignments_;
  SpareSamplers spare_samplers_;
  std::vector<const PagedSpace*> left_to_pinned_;  // Not watched by epoll.
  std::array<LastFault, 64> last_faults_{};
  int64_t credit_ = 0;  // In faults: what pinning has gained lately, less what starvation has cost.
  Duration yield_for_{};
  uint64_t samplers_missed_ = 0;
  bool monitor_is_idle_ = false;
  bool closed_ = false;
  std::thread monitor_;
};

}  // namespace spillway::pager
