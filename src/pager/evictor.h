#pragma once

#include <mutex>
#include <thread>

#include "pager/policy/victims.h"
#include "pager/services.h"

namespace spillway::pager {

// The thread that keeps room free, so that no fault has to wait for a page to leave.
class Evictor {
 public:
  explicit Evictor(Services& services);
  ~Evictor();

  // Nothing is evicted while the lock is held. It is not, if the evictor stayed busy for too long.
  std::unique_lock<std::timed_mutex> pause(Duration patience);
  // Nothing is evicted ever again.
  void retire() { closed_ = true; }

 private:
  struct ThreadRecords {
    Instant read_at{};
    std::vector<uintptr_t> addresses;
  };

  void work();
  bool sweep_one();
  std::span<const uintptr_t> thread_records_of(pid_t process);

  Services& services_;
  Victims victims_;
  std::unique_ptr<std::byte[]> buffer_;
  std::map<pid_t, ThreadRecords> thread_records_;
  std::timed_mutex sweeping_;
  std::atomic<bool> pause_wanted_ = false;
  std::atomic<bool> closed_ = false;
  std::thread thread_;
};

}  // namespace spillway::pager
