#pragma once

#include <list>
#include <vector>

#include "base/clock.h"
#include "env/disk.h"
#include "env/memory.h"

namespace spillway::sim {

class Machine;

// A disk that does one thing at a time.
class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(Machine& machine) : machine_(machine) {}

  Result<std::unique_ptr<DiskSlab>> allocate(uint64_t size) override;
  uint64_t used() const { return used_; }

  uint64_t limit = UINT64_MAX;
  Duration latency = 100us;
  uint64_t rate = 1 * kGiB;  // Bytes a second.
  bool writes_fail = false;

 private:
  class Slab;

  Machine& machine_;
  uint64_t used_ = 0;
  Instant free_at_{};
};

class SimulatedMemory final : public Memory {
 public:
  explicit SimulatedMemory(Machine& machine) : machine_(machine) {}

  Result<std::unique_ptr<MemorySlab>> allocate(uint64_t size) override;
  void after_returns(std::function<void()> done) override;

  uint64_t used() const { return used_; }
  // Oldest first. A test may look at what a donor holds, or spoil it.
  std::list<std::vector<std::byte>>& slabs() { return slabs_; }

 private:
  class Slab;

  Machine& machine_;
  uint64_t used_ = 0;
  std::list<std::vector<std::byte>> slabs_;
};

}  // namespace spillway::sim
