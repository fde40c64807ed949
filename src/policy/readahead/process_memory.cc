#include "policy/readahead/process_memory.h"

#include "base/bits.h"
#include "container/advice.h"
#include "os/pidfd.h"
#include "policy/pagemap.h"
#include "policy/readahead/memory_nodes.h"
#include "policy/readahead/queue_room.h"

namespace spillway::policy {
namespace {

// The process cannot change its mappings during one call, so the calls are short.
constexpr uint64_t kFetchedAtOnce = 256 * kKiB;
// A program is taken to go through its memory at about 1 GiB/s, to put the fetches in order.
constexpr Duration kTimeToUseAPage = 4us;
constexpr Duration kGivenUpAfter = 20ms;  // So that fetches go first.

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

void read_from_swap(pid_t process, Range range, bool is_shared_memory) {
  thread_local QueueRoom room;
  const Result<Fd> handle = open_pidfd(process);
  const auto entries = Pagemap(process).entries_from<kFetchedAtOnce / kPageSize>(range.start);
  std::span<const uint64_t> left = std::span(entries).first(range.pages());
  // A file may have been mapped there since, and then has no entry of swap.
  const auto is_swapped = [](uint64_t entry) { return (entry & Pagemap::kSwapped) != 0; };
  if (!(is_shared_memory || std::ranges::any_of(left, is_swapped)) ||
      !allocate_on_nodes_of(process)) {
    return;
  }
  while (handle && !left.empty() && room.await()) {
    const size_t pages = count_pages_at_once(left, room.merges());
    advise(*handle, Range::of_pages(range.end - left.size() * kPageSize, pages), MADV_WILLNEED);
    left = left.subspan(pages);
  }
}

}  // namespace

ProcessMemory::ProcessMemory(Path cgroup, AdviceQueue& fetches)
    : limit_(std::make_shared<SoftLimit>(std::move(cgroup))), fetches_(fetches) {}

// The page table does not show which shared memory is in swap. So near a shared page, every one
// that is not mapped is taken to be.
RegionPages ProcessMemory::swapped_pages(const Fault& near, uintptr_t region_start) {
  const Pagemap pagemap(near.process);
  const FetchableRanges::Found fetchable = fetchable_.find(
      near.process, pagemap, near.address, Range::of_pages(region_start, kRegionPages));
  if (fetchable.ranges.empty()) {
    return {};
  }
  const Pagemap::Entries entries = pagemap.region(region_start);
  RegionPages swapped{};
  for (const Range range : fetchable.ranges) {
    const size_t first = (range.start - region_start) / kPageSize;
    for (size_t page = first; page < first + range.pages(); ++page) {
      const bool is_swapped = fetchable.is_shared_memory ? (entries[page] & Pagemap::kPresent) == 0
                                                         : (entries[page] & Pagemap::kSwapped) != 0;
      swapped[page / kChunkPages] |= is_swapped ? bit(page % kChunkPages) : 0;
    }
  }
  return swapped;
}

void ProcessMemory::fetch(pid_t process, Range range, uintptr_t fault) {
  const FetchableRanges::Found fetchable = fetchable_.find(process, Pagemap(process), fault, range);
  const Instant now = monotonic_now();
  for (const Range part : fetchable.ranges) {
    for (uintptr_t start = part.start; start < part.end; start += kFetchedAtOnce) {
      const Range between{std::min(start, fault), std::max(start, fault)};
      const Range piece = part & Range{start, start + kFetchedAtOnce};
      fetches_.add(now + static_cast<int64_t>(between.pages()) * kTimeToUseAPage,
                   [limit = limit_, process, piece, is_shared = fetchable.is_shared_memory] {
                     limit->within_room(piece.bytes(),
                                        [&] { read_from_swap(process, piece, is_shared); });
                   });
    }
  }
}

void ProcessMemory::give_up(const FetchedPages& fetched) {
  fetches_.add(monotonic_now() + kGivenUpAfter, std::bind_front(map_unused, fetched));
}

}  // namespace spillway::policy
