#include "policy/eviction/advising.h"

#include <algorithm>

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
bool join(const Fd& process, const Pagemap& pagemap, Range region) {
  const Pagemap::Entries entries = pagemap.region(region.start);
  constexpr uint64_t kOwn = Pagemap::kPresent | Pagemap::kMappedOnlyHere;
  const auto is_own = [](uint64_t entry) {
    return (entry & (kOwn | Pagemap::kFileOrShared)) == kOwn;
  };
  return std::ranges::all_of(entries, is_own) && advise(process, region, kAdviceCollapse);
}

std::vector<Written> page_out(const Fd& process, const Pagemap& pagemap, const Advice& advice,
                              bool is_huge) {
  const uintptr_t start = advice.first.start;
  const Pagemap::Entries entries =
      advice.needs_writing ? pagemap.region(start) : Pagemap::Entries{};
  const unsigned most = advice.needs_writing && !is_huge ? kMostDirtyChunksAtOnce : kRegionChunks;
  std::vector<Written> written;
  for (const Range run : runs_of(is_huge ? kAllChunks : advice.chunks, start, most)) {
    Written piece;
    for (const uint64_t entry :
         std::span(entries).subspan((run.start - start) / kPageSize, run.pages())) {
      if ((entry & Pagemap::kPresent) != 0) {
        piece = {entry & Pagemap::kFrame, piece.bytes + kPageSize};
      }
    }
    advise(process, run, MADV_PAGEOUT);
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
                    (advice.joins() && join(*process, pagemap, range));
  if (advice.kind == Advice::Kind::kJoin) {
    advise(*process, range, MADV_COLD);
  } else {
    outcome.written = page_out(*process, pagemap, advice, outcome.is_huge);
  }
  return outcome;
}

}  // namespace spillway::policy
