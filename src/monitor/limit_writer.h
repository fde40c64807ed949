#pragma once

#include <memory>

#include "container/cgroups/cgroup.h"

namespace spillway::monitor {

// Writes a cgroup's memory.high, or on cgroup v1 its limit, and never waits for swap. Whoever
// lowers either may have to reclaim, and wait for ever. So passing threads do that.
// Calls must not overlap, and the cgroup must outlive this.
class LimitWriter {
 public:
  // In steps, several threads share the work, but the file holds other values on the way.
  enum class Pace : uint8_t { kAtOnce, kInSteps };

  explicit LimitWriter(const Cgroup& cgroup);
  LimitWriter(const LimitWriter&) = delete;
  ~LimitWriter();

  // What the file holds now.
  uint64_t read() const;

  // The file comes to hold the last value that was set, and the cgroup to fit under it if it can.
  void set(uint64_t bytes, Pace pace);

  // Ends the writing for good, and waits a moment for a write that has begun. The destructor does
  // too.
  void stop();

  // While it is, the file may hold an earlier value, or a step on the way.
  bool is_busy() const;

 private:
  struct Shared;

  const Cgroup& cgroup_;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace spillway::monitor
