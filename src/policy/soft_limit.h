#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "os/file.h"
#include "policy/pressure.h"

namespace spillway::policy {

// Keeps what our threads charge to a container under its `memory.high`, to which the kernel holds
// only the container's own threads. Any thread may call it.
class SoftLimit {
 public:
  explicit SoftLimit(Path cgroup) : cgroup_(std::move(cgroup)) {}

  void follow(const Pressure& pressure) { limit_ = pressure.is_limit_soft ? pressure.limit : 0; }

  // Has the kernel reclaim if `bytes` would not fit, and calls `charge` only if they then do. It
  // can wait for the swap device.
  void within_room(uint64_t bytes, const std::function<void()>& charge);

 private:
  bool has_room() const;

  const Path cgroup_;
  std::atomic<uint64_t> limit_ = 0;  // Zero if the kernel holds everyone to the limit.
  std::atomic<uint64_t> being_charged_ = 0;
};

}  // namespace spillway::policy
