#include "readahead/process_memory.h"

#include <fcntl.h>

#include <atomic>

#include "base/bits.h"
#include "base/text.h"
#include "container/advice.h"
#include "container/procfs.h"
#include "os/pidfd.h"
#include "readahead/queue_room.h"

namespace spillway::readahead {
namespace {

// The process cannot change its mappings during one call, so the calls are short.
constexpr uint64_t kFetchedAtOnce = 256 * kKiB;
// A program is taken to go through its memory at about 1 GiB/s, to put the fetches in order.
constexpr Duration kTimeToUseAPage = 4us;

// Of an entry in /proc/PID/pagemap.
constexpr uint64_t kIsPresent = bit(63);
constexpr uint64_t kIsSwapped = bit(62);
constexpr uint64_t kIsShared = bit(61);

off_t pagemap_offset(uintptr_t address) {
  return static_cast<off_t>(address / kPageSize * sizeof(uint64_t));
}

void advise_process(pid_t process, Range range, int advice) {
  if (const Result<Fd> handle = open_pidfd(process)) {
    advise(*handle, range, advice);
  }
}

}  // namespace

// What the queue's threads share for one cgroup.
struct ProcessMemory::Fetcher {
  explicit Fetcher(Path path) : cgroup(std::move(path)) {}

  const Path cgroup;
  std::atomic<uint64_t> soft_limit = 0;
  std::atomic<uint64_t> bytes_being_fetched = 0;

  bool has_room() const {
    return soft_limit == 0 ||
           to_number(read_file(cgroup / "memory.current").value_or("")) + bytes_being_fetched <=
               soft_limit;
  }

  void fetch(pid_t process, Range range) {
    bytes_being_fetched += range.bytes();
    if (has_room() ||
        (write_file(cgroup / "memory.reclaim", std::to_string(range.bytes())) && has_room())) {
      thread_local QueueRoom room;
      constexpr uint64_t kPart = QueueRoom::kPagesAtOnce * kPageSize;
      for (uintptr_t start = range.start; start < range.end && room.await(); start += kPart) {
        advise_process(process, range & Range{start, start + kPart}, MADV_WILLNEED);
      }
    }
    bytes_being_fetched -= range.bytes();
  }
};

ProcessMemory::ProcessMemory(Path cgroup, AdviceQueue& fetches, AdviceQueue& evictions)
    : fetcher_(std::make_shared<Fetcher>(std::move(cgroup))),
      fetches_(fetches),
      evictions_(evictions) {}

void ProcessMemory::set_soft_limit(uint64_t bytes) {
  fetcher_->soft_limit = bytes;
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
    fetches_.add(now + static_cast<int64_t>(between.pages()) * kTimeToUseAPage,
                 std::bind_front(&Fetcher::fetch, fetcher_, process,
                                 range & Range{start, start + kFetchedAtOnce}));
  }
}

void ProcessMemory::evict(pid_t process, Range range) {
  evictions_.add(monotonic_now(), std::bind_front(advise_process, process, range, MADV_PAGEOUT));
}

}  // namespace spillway::readahead
