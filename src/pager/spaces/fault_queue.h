#pragma once

#include <atomic>
#include <vector>

#include "base/spin_mutex.h"
#include "pager/process/memory/userfaultfd.h"

namespace spillway::pager {

// The faults of one address space that have been read, and that no fault thread has taken yet. They
// come in the kernel's order, but each is best served by its thread's PinnedHandler, if it has one.
// Thread-safe.
class FaultQueue {
 public:
  using Fault = Userfaultfd::Fault;
  static constexpr pid_t kAnyThread = 0;

  bool empty() const { return size_ == 0; }
  // Drops a fault that is there already.
  void put(const Fault& fault);
  // The thread's, or the oldest.
  std::optional<Fault> take(pid_t thread);
  // How many more fault threads the caller must wake, for there to be one for each fault. Each must
  // then call take_after_wakeup().
  size_t announce();
  // For a server that is awake already, so that no other is woken for the fault that it will take.
  void expect_server();
  std::optional<Fault> take_after_wakeup();

  // For a fault that has been learned of from a perf ring: until withdraw(), put() drops it. So the
  // caller must wake the thread afterwards.
  void suppress(const Fault& fault);
  void withdraw(const Fault& fault);

 private:
  SpinMutex mutex_;
  std::vector<Fault> faults_;
  std::vector<Fault> suppressed_;
  std::atomic<size_t> size_ = 0;
  size_t wakeups_pending_ = 0;  // Fault threads that have yet to call take_after_wakeup().
};

}  // namespace spillway::pager
