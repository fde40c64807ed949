#pragma once

#include "pager/spaces/layout_lock.h"
#include "pager/spaces/layout_tracker.h"

namespace spillway::pager {

// Reads the userfaultfd of one address space. Faults go into the fault queue, and each event goes
// to the LayoutTracker before anything else may use the page map. Threads take turns by means of
// the LayoutLock. Thread-safe.
class UffdReader {
 public:
  UffdReader(ProcessHandle& process, LayoutLock& lock, FaultQueue& fault_queue,
             LayoutTracker& layout)
      : process_(process), lock_(lock), fault_queue_(fault_queue), layout_(layout) {}

  // Call these without the lock.
  void read_all();
  void read_all_if_convenient();
  // Takes the thread's fault, reading no further than that; or else any other. It stops reading
  // once `give_up` says so.
  std::optional<Userfaultfd::Fault> next_fault(pid_t thread, const std::function<bool()>& give_up);
  // When there was last found to be nothing more to read.
  Instant emptied_at() const { return emptied_at_; }

  // Applies events until none is on its way. Threads whose faults it meets are woken, and fault
  // again. It needs the lock exclusively.
  void settle_layout();

 private:
  void read_until(const std::function<bool()>& satisfied);
  void read_while_alone(const std::function<bool()>& satisfied);
  void read_one(const FaultTaker& take_fault);

  ProcessHandle& process_;
  LayoutLock& lock_;
  FaultQueue& fault_queue_;
  LayoutTracker& layout_;
  std::atomic<Instant> emptied_at_{};
};

}  // namespace spillway::pager
