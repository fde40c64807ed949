#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "env/clock.h"

namespace spillway {

// Sees to it that an event loop runs several times a second, however busy the processors are. A
// real-time thread lends it that priority, if it may, whenever it has stood still for too long. The
// loop gives it back within milliseconds, so nobody can make it take much from others.
//
// Make it and call it on the loop's thread.
class StarvationGuard {
 public:
  explicit StarvationGuard(Clock& clock);
  ~StarvationGuard();

  // While this is set, the loop keeps a priority that it has been lent.
  void set_urgent(bool urgent);

 private:
  void watch();
  void beat();
  void give_back();

  Clock& clock_;
  const pid_t loop_thread_;
  std::unique_ptr<Timer> beat_timer_;
  bool is_urgent_ = false;
  bool has_had_its_turn_ = false;

  std::atomic<Instant> last_beat_;
  std::atomic<bool> is_lent_ = false;
  std::mutex mutex_;
  std::condition_variable stopping_changed_;
  bool stopping_ = false;
  std::thread watcher_;
};

}  // namespace spillway
