#pragma once

#include <sched.h>

#include "pager/policy/pointer_walks.h"
#include "pager/process/memory/fault_ring.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// One thread's perf ring, and the arrays of pointers that its samples show it to be walking.
struct FaultSampler {
  FaultRing ring;
  PointerWalks walks;
};

// A fault thread, while it is pinned to the core of one busily faulting thread and serves that one.
//
// Waking an idle core costs more than fetching a page, and an ordinary fault does it twice: once
// for the handler, once for the program's thread. A pinned handler stays runnable, but gives way to
// its thread, so it runs the moment that thread blocks, and nothing polls while the program runs.
// It learns where the thread has faulted from a FaultRing, and so need not wait for its turn at the
// userfaultfd.
class PinnedHandler {
 public:
  // How it gives way to the thread.
  enum class WaitMode : uint8_t {
    // The scheduler counts a core with only idle-class work as free, so the thread is woken right
    // there. But the handler starves if anything else wants that core.
    kIdleClass,
    // Never starves, but the thread is woken on another core if there is a free one.
    kYield
  };

  // These are for the handler's own thread.
  PinnedHandler(SpaceRegistry::Pointer space, pid_t inner_thread, pid_t thread,
                std::optional<FaultSampler> sampler);
  // For the thread's next pinned handler.
  std::optional<FaultSampler> release_sampler() { return std::exchange(sampler_, std::nullopt); }

  // Runs `wake`, and returns when there may be another fault to serve. False if it is time to end.
  bool wait_for_fault(WaitMode wait_mode, const std::function<void()>& wake);
  // Where the thread has faulted meanwhile, if that is known.
  const std::optional<FaultSample>& hint() const { return hint_; }
  // Whether it has faulted again since.
  bool has_newer_hint() const { return sampler_ && sampler_->ring.has_news(); }
  // Only while there is a hint.
  PointerWalks& walks() { return sampler_->walks; }
  // Leaves SCHED_IDLE, if it is in it.
  void leave_idle_class();

  // These are thread-safe.
  const SpaceRegistry::Pointer& space() const { return space_; }
  pid_t inner_thread() const { return inner_thread_; }
  pid_t thread() const { return thread_; }
  uint64_t steps() const { return steps_; }
  // For how long it has been in SCHED_IDLE without a sign of running. Zero outside that class.
  Duration unheard_for(Instant now) const;
  // Whether it is in the middle of serving a fault.
  bool has_work() const { return has_work_; }
  // Makes it an ordinary thread again, on these cores, and has it end.
  void dismiss(const cpu_set_t& cores);
  bool dismissed() const { return dismissed_; }

 private:
  bool follow();
  bool sees_fault();
  bool yield_until_fault();
  bool sleep_until_fault();

  const SpaceRegistry::Pointer space_;
  const pid_t inner_thread_;
  const pid_t thread_;
  const pid_t self_;
  Fd stat_;
  int cpu_ = -1;
  std::optional<FaultSampler> sampler_;
  std::optional<FaultSample> hint_;
  bool idle_ = false;

  std::atomic<uint64_t> steps_ = 0;
  std::atomic<Instant> heard_at_ = Instant::max();
  std::atomic<bool> has_work_ = true;
  std::atomic<bool> dismissed_ = false;
};

}  // namespace spillway::pager
