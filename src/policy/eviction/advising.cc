#include "policy/eviction/advising.h"

#include <algorithm>
#include <span>

#include "container/advice.h"
#include "os/pidfd.h"
#include "policy/eviction/joining.h"
#include "policy/frames.h"
#include "policy/pagemap.h"

namespace spillway::policy {
namespace {

// With more, the first are written before they are back on the kernel's list, and then are not
// moved to its end.
constexpr unsigned kMostDirtyChunksAtOnce = 2;

// A region was judged by its first page, but those of a file are charged to whoever made them, and
// advice would page them out whatever that cgroup's settings.
ChunkSet chunks_with_anothers_file(const Pagemap::Entries& entries, ChunkSet chunks) {
  constexpr uint64_t kFilePage = Pagemap::kPresent | Pagemap::kFileOrShared;
  const auto is_present = [](uint64_t entry) { return (entry & Pagemap::kPresent) != 0; };
  const auto* const first = std::ranges::find_if(entries, is_present);
  const Result<Frames>& frames = Frames::of_this_thread();
  if (!frames || first == entries.end()) {
    return chunks;
  }
  const ino_t judged = frames->cgroup_of(*first & Pagemap::kFrame);
  const auto is_anothers = [&](uint64_t entry) {
    return (entry & kFilePage) == kFilePage && frames->cgroup_of(entry & Pagemap::kFrame) != judged;
  };
  ChunkSet found = 0;
  for (const unsigned chunk : SetBits(chunks)) {
    const auto pages = std::span(entries).subspan(chunk * kChunkPages, kChunkPages);
    found |= std::ranges::any_of(pages, is_anothers) ? bit(chunk) : 0;
  }
  return found;
}

std::vector<Written> page_out(const Fd& process, const Pagemap& pagemap, const Advice& advice,
                              bool is_huge) {
  const uintptr_t start = advice.first.start;
  const Pagemap::Entries entries = pagemap.region(start);
  const ChunkSet chunks =
      is_huge ? kAllChunks : advice.chunks & ~chunks_with_anothers_file(entries, advice.chunks);
  const unsigned most = advice.needs_writing && !is_huge ? kMostDirtyChunksAtOnce : kRegionChunks;
  std::vector<Written> written;
  for (const Range run : runs_of(chunks, start, most)) {
    Written piece;
    for (const uint64_t entry :
         std::span(entries).subspan((run.start - start) / kPageSize, run.pages())) {
      if ((entry & Pagemap::kPresent) != 0) {
        piece = {entry & Pagemap::kFrame, piece.bytes + kPageSize};
      }
    }
    advise(process, run, MADV_PAGEOUT);
    if (advice.needs_writing && piece.bytes != 0) {
      written.push_back(piece);
    }
  }
  return written;
}

// What had to be mapped for that leaves again, as small pages.
Outcome undo_join(const Fd& process, const Advice& advice) {
  const bool was_out = map_if_still_in_memory(advice.first, advice.joined_frame);
  Outcome outcome;
  if (!split_joined(process, advice.first, advice.joined_frame)) {
    outcome.joined_frame = advice.joined_frame;
  } else if (was_out) {
    const Advice again{
        .kind = Advice::Kind::kPageOut, .first = advice.first, .needs_writing = true};
    outcome.written = page_out(process, Pagemap(advice.first.process), again, /*is_huge=*/false);
  }
  return outcome;
}

}  // namespace

Outcome carry_out(const Advice& advice, SoftLimit& limit) {
  Outcome outcome;
  const Result<Fd> process = open_pidfd(advice.first.process);
  if (!process) {
    return outcome;
  }
  if (advice.kind == Advice::Kind::kClear) {
    advise(*process, Range::of_pages(advice.first.start, advice.regions * kRegionPages), MADV_COLD);
  } else if (advice.kind == Advice::Kind::kSplit) {
    outcome = undo_join(*process, advice);
  } else {
    if (advice.kind == Advice::Kind::kJoinAndPageOut) {
      outcome.joined_frame = join(*process, advice.first, limit);
    }
    outcome.is_huge = advice.kind == Advice::Kind::kPageOutHuge || outcome.joined_frame != 0;
    outcome.written = page_out(*process, Pagemap(advice.first.process), advice, outcome.is_huge);
  }
  return outcome;
}

}  // namespace spillway::policy
