#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "env/memory.h"
#include "os/event_loop.h"
#include "os/worker.h"

namespace spillway {

// Slabs on transparent huge pages, which the kernel takes back ten times faster than small ones.
// Workers touch each new slab and return each old one, so the event loop waits for neither. There
// are several, because in a virtual machine one thread may get less than 0.5 GiB of new memory a
// second. A slab keeps to one worker, so it is never touched after it has been returned.
//
// Address space is kept for reuse rather than unmapped: changing the map would take a lock that
// the loop's page faults need, and a save that was abandoned may still be reading it.
class HugePageMemory final : public Memory {
 public:
  explicit HugePageMemory(EventLoop& loop) : loop_(loop) {}

  Result<std::unique_ptr<MemorySlab>> allocate(uint64_t size) override;
  void after_returns(std::function<void()> done) override;
  uint64_t untouched_bytes() const override { return untouched_; }

 private:
  static constexpr const char* kWorkerName = "slab-memory";

  class Slab;
  struct Unmap {
    size_t size;
    void operator()(std::byte* start) const;
  };

  Result<MutableBytes> take_space(uint64_t size);
  void populate(Worker& worker, MutableBytes rest, std::weak_ptr<void> while_alive);
  void give_back(Worker& worker, MutableBytes space);

  EventLoop& loop_;
  std::vector<std::unique_ptr<std::byte, Unmap>> arenas_;
  std::mutex mutex_;
  std::map<uint64_t, std::vector<std::byte*>> free_;  // By size. Guarded by mutex_.
  std::atomic<uint64_t> untouched_ = 0;
  size_t slabs_ever_made_ = 0;
  std::array<Worker, 4> workers_{Worker(kWorkerName), Worker(kWorkerName), Worker(kWorkerName),
                                 Worker(kWorkerName)};
};

}  // namespace spillway
