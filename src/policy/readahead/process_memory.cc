#include "policy/readahead/process_memory.h"

#include <sys/resource.h>

#include <atomic>

#include "base/bits.h"
#include "base/text.h"
#include "container/advice.h"
#include "os/pidfd.h"
#include "policy/pagemap.h"
#include "policy/readahead/queue_room.h"

namespace spillway::policy {
namespace {

// The process cannot change its mappings during one call, so the calls are short.
constexpr uint64_t kFetchedAtOnce = 256 * kKiB;
// A program is taken to go through its memory at about 1 GiB/s, to put the fetches in order.
constexpr Duration kTimeToUseAPage = 4us;

// How many of these pages can be read with no more requests than QueueRoom allows at once.
size_t count_pages_at_once(std::span<const uint64_t> entries, bool is_merged) {
  constexpr uint64_t kNextSlot = bit(5);  // The bits beneath it are the area's number.
  uint64_t requests = 0;
  for (size_t page = 0; page < entries.size(); ++page) {
    const bool continues = is_merged && page != 0 && (entries[page] & Pagemap::kSwapped) != 0 &&
                           entries[page] == entries[page - 1] + kNextSlot;
    requests += (entries[page] & Pagemap::kPresent) != 0 || continues ? 0 : 1;
    if (requests > QueueRoom::kRequestsAtOnce) {
      return page;
    }
  }
  return entries.size();
}

void read_from_swap(pid_t process, Range range) {
  thread_local QueueRoom room;
  const Result<Fd> handle = open_pidfd(process);
  const auto entries = Pagemap(process).entries_from<kFetchedAtOnce / kPageSize>(range.start);
  std::span<const uint64_t> left = std::span(entries).first(range.pages());
  while (handle && !left.empty() && room.await()) {
    const size_t pages = count_pages_at_once(left, room.merges());
    advise(*handle, Range::of_pages(range.end - left.size() * kPageSize, pages), MADV_WILLNEED);
    left = left.subspan(pages);
  }
}

long major_faults_of_thread() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_majflt;
}

// Reading through /proc/PID/mem maps a page as the process's own read would, and leaves it shared
// with a fork.
void map_if_cached(pid_t process, uintptr_t start, const RegionPages& fetched, ChunkSet used) {
  const Pagemap::Entries entries = Pagemap(process).region(start);
  const Fd memory = open_or_nothing(proc_path(process, "mem"), O_RDONLY);
  const long major_faults = major_faults_of_thread();
  ChunkSet idle = 0;
  for (unsigned chunk = 0; chunk < kRegionChunks; ++chunk) {
    const auto own = std::span(entries).subspan(chunk * kChunkPages, kChunkPages);
    const bool has_present =
        std::ranges::any_of(own, [](uint64_t entry) { return (entry & Pagemap::kPresent) != 0; });
    if (fetched[chunk] == 0 || ((used & bit(chunk)) != 0 && !has_present)) {
      continue;  // It has been used, and has left again.
    }
    bool is_gone = false;
    for (const unsigned page : SetBits(fetched[chunk])) {
      if ((own[page] & Pagemap::kSwapped) != 0) {
        std::byte ignored;
        read_at(memory, &ignored, 1, static_cast<off_t>(start + chunk * kChunkBytes + page * kPageSize));
        ++XX[0];
        if ((is_gone = major_faults_of_thread() != major_faults)) { ++XX[1]; break; }
      }
    }
    idle |= has_present ? 0 : bit(chunk);
    if (is_gone) break;
  }
  const Result<Fd> handle = open_pidfd(process);
  for (uint64_t left = idle; handle && left != 0;) {
    const unsigned first = std::countr_zero(left);
    const unsigned count = std::countr_one(left >> first);
    left &= ~low_bits(first + count);
    advise(*handle, Range::of_pages(start + first * kChunkBytes, count * kChunkPages), KNOB("DROP", 0) ? MADV_PAGEOUT : MADV_COLD);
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
      read_from_swap(process, range);
    }
    bytes_being_fetched -= range.bytes();
  }
};

ProcessMemory::ProcessMemory(Path cgroup, AdviceQueue& fetches)
    : fetcher_(std::make_shared<Fetcher>(std::move(cgroup))), fetches_(fetches) {}

void ProcessMemory::set_soft_limit(uint64_t bytes) {
  fetcher_->soft_limit = bytes;
}

// The page table does not show which shared memory is in swap. So near a shared page, every one
// that is not mapped is taken to be.
RegionPages ProcessMemory::swapped_pages(const Fault& near, uintptr_t region_start) {
  const Pagemap pagemap(near.process);
  const Pagemap::Entries entries = pagemap.region(region_start);
  const bool is_shared = (pagemap.entry(near.address) & Pagemap::kFileOrShared) != 0;
  RegionPages swapped{};
  for (size_t page = 0; page < entries.size(); ++page) {
    if (is_shared ? (entries[page] & Pagemap::kPresent) == 0
                  : (entries[page] & Pagemap::kSwapped) != 0) {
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

bool ProcessMemory::has_ample_room() {
  if (const Instant now = monotonic_now(); now - room_at > 5ms) {
    room_at = now;
    ample = to_number(read_file(fetcher_->cgroup / "memory.usage_in_bytes").value_or("")) + limit / 50 < limit;
  }
  return ample;
}

void ProcessMemory::map_unused(pid_t process, uintptr_t region_start, const RegionPages& fetched,
                               ChunkSet used) {
  fetches_.add(monotonic_now() + 20ms, std::bind_front(map_if_cached, process, region_start, fetched, used));
}

}  // namespace spillway::policy
