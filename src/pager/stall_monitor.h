#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <thread>

#include "base/stalls.h"
#include "pager/accounting/last_faults.h"
#include "pager/accounting/memory_budget.h"
#include "pager/pages/backing_store.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// The thread that finds faults and ptrace stops that have lasted for seconds, logs them with their
// reason, and tells a listener. It asks the kernel which threads wait, and takes no lock of the
// fault path to find out, so it also reports a pager that is stuck. A process whose fault the
// kernel will never let the pager serve is killed.
class StallMonitor {
 public:
  // Called from the monitor's thread, about once a second, with all that is stalled.
  using Listener = std::function<void(Stalls)>;

  StallMonitor(const SpaceRegistry& spaces, Tracer& tracer, const MemoryBudget& budget,
               const BackingStore& backing, const LastFaults& last_faults, Listener listener)
      : spaces_(spaces),
        tracer_(tracer),
        budget_(budget),
        backing_(backing),
        last_faults_(last_faults),
        listener_(std::move(listener)) {}
  ~StallMonitor() { stop(); }

  // Until then there is no thread. These two must not overlap.
  void start();
  void stop();

 private:
  // A thread that has been seen in a fault, and has made no progress since.
  struct Waiter {
    pid_t process = 0;
    const PagedSpace* space = nullptr;  // Only to compare with.
    uint64_t progress = 0;              // Its completed faults and its user time.
    LastFaults::Entry fault;
    Instant since;
    Instant seen_at;
    bool repeats = false;  // Whether the fault was served in vain since the look before.
    bool refused = false;  // Whether it was the kernel that refused the page.
  };
  struct Stall {
    Instant since;
    std::string_view reason;
    std::string description;
  };

  void work();
  void find_waiters(const SpaceRegistry::Pointer& space, std::map<pid_t, Waiter>& found) const;
  std::optional<Waiter> look_at(pid_t thread) const;
  Stall explain(pid_t thread, const Waiter& waiter) const;
  void report(Instant now);

  const SpaceRegistry& spaces_;
  Tracer& tracer_;
  const MemoryBudget& budget_;
  const BackingStore& backing_;
  const LastFaults& last_faults_;
  const Listener listener_;

  // Only the monitor's own thread touches these.
  std::map<pid_t, Waiter> waiters_;
  std::map<std::string_view, Instant> logged_at_;  // By reason.

  std::mutex mutex_;
  std::condition_variable stopping_;
  bool stopped_ = false;
  std::thread thread_;
};

}  // namespace spillway::pager
