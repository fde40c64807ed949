#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "env/memory.h"
#include "os/event_loop.h"
#include "os/memory_folder.h"
#include "os/worker.h"

namespace spillway {

// False if they are turned off, for the whole host or for this process.
bool may_have_huge_pages();

// Slabs on transparent huge pages, which the kernel takes back a hundred times faster than small
// ones; see journal/freeing-slabs.md. Given a folder, each is a file there and outlasts the
// process. Otherwise they are anonymous.
//
// Workers touch each new slab and return each old one, so the event loop waits for neither. A slab
// keeps to one worker, so it is never touched after it has been returned.
//
// Address space is kept for reuse rather than unmapped: a save that was abandoned may still be
// reading it.
class HugePageMemory final : public Memory {
 public:
  // With this many workers, only the kernel's lock on its free lists bounds a return of small
  // pages.
  static constexpr size_t kDonorsWorkers = 8;

  // Without workers, nothing may be allocated.
  HugePageMemory(EventLoop& loop, size_t workers, std::unique_ptr<MemoryFolder> folder = nullptr);
  // Waits until the system has the memory of the slabs that have been destroyed.
  ~HugePageMemory() override;

  Result<std::unique_ptr<MemorySlab>> allocate(uint64_t size) override;
  bool is_lasting() const override { return folder_ != nullptr; }
  Result<std::unique_ptr<MemoryRecord>> allocate_record() override;
  Result<std::vector<KeptRecord>> take_kept() override;
  void after_returns(std::function<void()> done) override;
  uint64_t untouched_bytes() const override { return untouched_; }

 private:
  class Slab;
  class Record;
  using FileNumber = MemoryFolder::FileNumber;
  struct Unmap {
    size_t size;
    void operator()(std::byte* start) const;
  };

  // `file` is empty for an anonymous one.
  Result<std::unique_ptr<Slab>> place(uint64_t size, FileNumber number, const Fd& file);
  Result<MutableBytes> take_space(uint64_t size);
  void populate(Worker& worker, MutableBytes rest, std::weak_ptr<void> while_alive);
  void give_back(MutableBytes space, FileNumber file);  // On its worker.

  EventLoop& loop_;
  std::unique_ptr<MemoryFolder> folder_;
  std::vector<std::unique_ptr<std::byte, Unmap>> arenas_;
  std::mutex mutex_;
  std::map<uint64_t, std::vector<std::byte*>> free_;  // By size. Guarded by the mutex.
  std::atomic<uint64_t> untouched_ = 0;
  std::atomic<size_t> mapped_files_ = 0;
  size_t slabs_ever_made_ = 0;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace spillway
