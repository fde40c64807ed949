#include "policy/readahead/process_memory.h"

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

}  // namespace

ProcessMemory::ProcessMemory(Path cgroup, AdviceQueue& fetches)
    : limit_(std::make_shared<SoftLimit>(std::move(cgroup))), fetches_(fetches) {}

// The page table does not show which shared memory is in swap. So near a shared page, every one
// that is not mapped is taken to be.
RegionPages ProcessMemory::swapped_pages(const Fault& near, uintptr_t region_start) {
  const Pagemap pagemap(near.process);
  const Pagemap::Entries entries = pagemap.region(region_start);
  if ((pagemap.entry(near.address) & Pagemap::kFileOrShared) == 0) {
    return Pagemap::pages_with(entries, Pagemap::kSwapped);
  }
  RegionPages unmapped = Pagemap::pages_with(entries, Pagemap::kPresent);
  std::ranges::transform(unmapped, unmapped.begin(), std::bit_not());
  return unmapped;
}

void ProcessMemory::fetch(pid_t process, Range range, uintptr_t fault) {
  const Instant now = monotonic_now();
  for (uintptr_t start = range.start; start < range.end; start += kFetchedAtOnce) {
    const Range between{std::min(start, fault), std::max(start, fault)};
    const Range piece = range & Range{start, start + kFetchedAtOnce};
    fetches_.add(now + static_cast<int64_t>(between.pages()) * kTimeToUseAPage,
                 [limit = limit_, process, piece] {
                   limit->within_room(piece.bytes(), [&] { read_from_swap(process, piece); });
                 });
  }
}

void ProcessMemory::give_up(const FetchedPages& fetched) {
  fetches_.add(monotonic_now() + kGivenUpAfter, std::bind_front(map_unused, fetched));
}

}  // namespace spillway::policy
