#include "policy/eviction/advising.h"

#include <algorithm>
#include <mutex>

#include "container/advice.h"
#include "os/pidfd.h"
#include "policy/pagemap.h"

namespace spillway::policy {
namespace {

constexpr int kAdviceCollapse = 25;  // MADV_COLLAPSE, which the C library lacks.
// With more, the first are written before they are back on the kernel's list, and then are not
// moved to its end.
constexpr unsigned kMostDirtyChunksAtOnce = 2;

// Joining would copy the pages that a fork shares, fetch those in swap, and fill holes.
bool join(pid_t pid, const Fd& process, const Pagemap& pagemap, Range region) {
  const Pagemap::Entries entries = pagemap.region(region.start);
  constexpr uint64_t kOwn = Pagemap::kPresent | Pagemap::kMappedOnlyHere;
  const auto is_own = [](uint64_t entry) {
    return (KNOB("HOLES", 0) && (entry & (Pagemap::kPresent | Pagemap::kSwapped)) == 0) || (entry & (kOwn | Pagemap::kFileOrShared)) == kOwn;
  };
  if (!std::ranges::all_of(entries, is_own)) {
    if (!KNOB("JSW", 0) || !std::ranges::all_of(entries, [&](uint64_t entry) { return is_own(entry) || (entry & Pagemap::kSwapped) != 0; })) { ++XX[4]; return false; }
    advise(process, region, MADV_WILLNEED);
    ++XX[8];
    const Fd memory = open_or_nothing(proc_path(pid, "mem"), O_RDONLY);
    for (size_t page = 0; page < kRegionPages; ++page) {
      std::byte ignored;
      if (!is_own(entries[page])) read_at(memory, &ignored, 1, region.start + page * kPageSize);
    }
  }
  static std::mutex one;
  std::unique_lock lock(one, std::defer_lock);
  if (KNOB("ONEJOIN", 0)) lock.lock();
  for (int tries = KNOB("JTRY", 1); tries-- > 0;) {
    if (advise(process, region, kAdviceCollapse)) return true;
    ++XX[errno == EAGAIN ? 5 : errno == EBUSY ? 6 : 7];
  }
  return false;
}

std::vector<Written> page_out(const Fd& process, const Pagemap& pagemap, const Advice& advice,
                              bool is_huge) {
  const uintptr_t start = advice.first.start;
  const Pagemap::Entries entries =
      advice.needs_writing ? pagemap.region(start) : Pagemap::Entries{};
  const unsigned most = advice.needs_writing && !is_huge ? kMostDirtyChunksAtOnce : kRegionChunks;
  std::vector<Written> written;
  for (uint64_t left = is_huge ? kAllChunks : advice.chunks; left != 0;) {
    const unsigned first = std::countr_zero(left);
    const unsigned count = std::min<unsigned>(std::countr_one(left >> first), most);
    left &= ~low_bits(first + count);
    Written piece;
    for (const uint64_t entry :
         std::span(entries).subspan(first * kChunkPages, count * kChunkPages)) {
      if ((entry & Pagemap::kPresent) != 0) {
        piece = {entry & Pagemap::kFrame, piece.bytes + kPageSize};
      }
    }
    advise(process, Range::of_pages(start + first * kChunkBytes, count * kChunkPages),
           MADV_PAGEOUT);
    if (piece.bytes != 0) {
      written.push_back(piece);
    }
  }
  return written;
}

}  // namespace

Outcome carry_out(const Advice& advice) {
  Outcome outcome;
  const Result<Fd> process = open_pidfd(advice.first.process);
  if (!process) {
    return outcome;
  }
  const Range range = Range::of_pages(advice.first.start, advice.regions * kRegionPages);
  if (advice.kind == Advice::Kind::kClear) {
    advise(*process, range, MADV_COLD);
    return outcome;
  }
  const Pagemap pagemap(advice.first.process);
  outcome.is_huge = advice.kind == Advice::Kind::kPageOutHuge ||
                    (advice.joins() && join(advice.first.process, *process, pagemap, range));
  if (advice.kind == Advice::Kind::kJoin) {
    advise(*process, range, MADV_COLD);
  } else {
    outcome.written = page_out(*process, pagemap, advice, outcome.is_huge);
  }
  return outcome;
}

}  // namespace spillway::policy
