#include "readahead/process_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <condition_variable>
#include <map>
#include <mutex>

#include "base/bits.h"
#include "container/procfs.h"
#include "os/pidfd.h"
#include "os/swap_safety.h"

namespace spillway::readahead {
namespace {

// The process cannot change its mappings during one call, so the calls are short.
constexpr uint64_t kFetchedAtOnce = 256 * kKiB;
// A program is taken to go through its memory at about 1 GiB/s, to put the fetches in order.
constexpr Duration kTimeToUseAPage = 4us;
// Advice that is this late is dropped. So the queue stays short while the device is stalled.
constexpr Duration kAdviceStaleAfter = 200ms;

// Of an entry in /proc/PID/pagemap.
constexpr uint64_t kIsPresent = bit(63);
constexpr uint64_t kIsSwapped = bit(62);
constexpr uint64_t kIsShared = bit(61);

off_t pagemap_offset(uintptr_t address) {
  return static_cast<off_t>(address / kPageSize * sizeof(uint64_t));
}

}  // namespace

class ProcessMemory::Queue {
 public:
  explicit Queue(int advice) : advice_(advice) {}

  void add(Instant due, pid_t process, Range range) {
    {
      const std::lock_guard lock(mutex_);
      drop_stale();
      requests_.emplace(due, Request{process, range});
    }
    changed_.notify_one();
  }

  void stop() {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    changed_.notify_all();
  }

  void work() {
    for (std::unique_lock lock(mutex_); !stopping_;) {
      drop_stale();
      if (requests_.empty()) {
        changed_.wait(lock);
        continue;
      }
      const Request request = requests_.extract(requests_.begin()).mapped();
      lock.unlock();
      if (const Result<Fd> process = open_pidfd(request.process)) {
        const iovec range{reinterpret_cast<void*>(request.range.start), request.range.bytes()};
        ::process_madvise(process->get(), &range, 1, advice_, 0);
      }
      lock.lock();
    }
  }

 private:
  struct Request {
    pid_t process;
    Range range;
  };

  void drop_stale() {
    requests_.erase(requests_.begin(), requests_.lower_bound(monotonic_now() - kAdviceStaleAfter));
  }

  const int advice_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<Instant, Request> requests_;
  bool stopping_ = false;
};

ProcessMemory::ProcessMemory(size_t threads)
    : fetches_(std::make_shared<Queue>(MADV_WILLNEED)),
      evictions_(std::make_shared<Queue>(MADV_PAGEOUT)) {
  for (size_t i = 0; i < threads; ++i) {
    start_thread_that_may_wait_for_swap("fetcher", [queue = fetches_] { queue->work(); });
    start_thread_that_may_wait_for_swap("evictor", [queue = evictions_] { queue->work(); });
  }
}

ProcessMemory::~ProcessMemory() {
  fetches_->stop();
  evictions_->stop();
}

// The page table does not show which shared memory is in swap. So near a shared page, every one
// that is not mapped is taken to be.
RegionPages ProcessMemory::swapped_pages(const Fault& near, uintptr_t region_start) {
  std::array<uint64_t, kRegionBytes / kPageSize> entries{};
  uint64_t faulted = 0;
  const Fd pagemap = open_or_nothing(proc_path(near.process, "pagemap"), O_RDONLY);
  read_at(pagemap, entries.data(), sizeof entries, pagemap_offset(region_start));
  read_at(pagemap, &faulted, sizeof faulted, pagemap_offset(near.address));
  const bool is_shared = (faulted & kIsShared) != 0;
  RegionPages swapped{};
  for (size_t page = 0; page < entries.size(); ++page) {
    if (is_shared ? (entries[page] & kIsPresent) == 0 : (entries[page] & kIsSwapped) != 0) {
      swapped[page / kChunkPages] |= bit(page % kChunkPages);
    }
  }
  return swapped;
}

void ProcessMemory::fetch(pid_t process, Range range, uintptr_t fault) {
  const Instant now = monotonic_now();
  for (uintptr_t start = range.start; start < range.end; start += kFetchedAtOnce) {
    const Range between{std::min(start, fault), std::max(start, fault)};
    fetches_->add(now + static_cast<int64_t>(between.pages()) * kTimeToUseAPage, process,
                  range & Range{start, start + kFetchedAtOnce});
  }
}

void ProcessMemory::evict(pid_t process, Range range) {
  evictions_->add(monotonic_now(), process, range);
}

}  // namespace spillway::readahead
