#include "os/threads.h"

#include <spdlog/spdlog.h>

#include <atomic>

namespace spillway {

void wait_for_room_for_a_thread(const char* name) {
  static std::atomic<Instant> next_warning{};
  if (const Instant now = monotonic_now(); now >= next_warning.load()) {
    next_warning = now + 1min;
    spdlog::warn("waiting to start the thread {}: raise pids.max, TasksMax or RLIMIT_NPROC", name);
  }
  std::this_thread::sleep_for(10ms);
}

}  // namespace spillway
