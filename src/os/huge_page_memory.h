#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "env/memory.h"
#include "os/event_loop.h"
#include "os/worker.h"

namespace spillway {

// False if they are turned off, for the whole host or for this process.
bool may_have_huge_pages();

// Slabs on transparent huge pages, which the kernel takes back a hundred times faster than small
// ones. A process that can have none gets the kind of small pages that is the fastest to give back;
// see journal/freeing-slabs.md.
//
// Workers touch each new slab and return each old one, so the event loop waits for neither. A slab
// keeps to one worker, so it is never touched after it has been returned.
//
// Address space is kept for reuse rather than unmapped: changing the map would take a lock that
// the loop's page faults need, and a save that was abandoned may still be reading it.
class HugePageMemory final : public Memory {
 public:
  // With this many workers, only the kernel's lock on its free lists bounds a return of small
  // pages.
  static constexpr size_t kDonorsWorkers = 8;

  // Without workers, nothing may be allocated.
  HugePageMemory(EventLoop& loop, size_t workers);

  Result<std::unique_ptr<MemorySlab>> allocate(uint64_t size) override;
  void after_returns(std::function<void()> done) override;
  uint64_t untouched_bytes() const override { return untouched_; }

 private:
  class Slab;
  struct Unmap {
    size_t size;
    void operator()(std::byte* start) const;
  };

  // A worker and its own arenas. The kernel returns only one part of a segment at a time.
  struct Lane {
    std::map<uint64_t, std::vector<std::byte*>> free;  // By size. Guarded by mutex_.
    Worker worker{"slab-memory"};
  };

  Result<MutableBytes> take_space(Lane& lane, uint64_t size);
  void populate(Worker& worker, MutableBytes rest, std::weak_ptr<void> while_alive);
  void give_back(Lane& lane, MutableBytes space);

  EventLoop& loop_;
  const bool has_huge_pages_;  // If not, each arena is a System V segment.
  std::vector<std::unique_ptr<std::byte, Unmap>> arenas_;
  std::mutex mutex_;
  std::atomic<uint64_t> untouched_ = 0;
  size_t slabs_ever_made_ = 0;
  std::vector<Lane> lanes_;
};

}  // namespace spillway
