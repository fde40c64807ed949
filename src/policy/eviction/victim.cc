#include "policy/eviction/victim.h"

#include <algorithm>

namespace spillway::policy {
namespace {

// The kernel shoots down the TLB once for each dirty page. Joining costs about as much as these.
constexpr unsigned kFewestDirtyPagesToJoin = 64;
constexpr unsigned kFewestIdlePagesToJoin = kRegionPages * 7 / 8;
constexpr unsigned kFewestPages = 4;
// Each run costs a wait when it comes back, which is small beside this many pages.
constexpr double kLongRunPages = 96;
// Beside a huge page, which needs one write and one shootdown.
constexpr double kCleanWeight = 2;
constexpr double kSmallDirtyWeight = 0.15;

// Whether a huge page in its place would need no page from swap, and no more memory. A hole that
// was filled would count toward the container's total for good.
bool is_joinable(const RegionSample& sample) {
  return !sample.is_huge && count_pages(sample.present) == kRegionPages;
}

std::optional<Victim> price(RegionId id, const RegionSample& sample, ChunkSet chunks, Duration rest,
                            bool may_join) {
  const unsigned pages = count_pages(sample.present, chunks);
  if (pages < kFewestPages) {
    return std::nullopt;
  }
  const unsigned dirty = count_pages(sample.dirty, chunks);
  Advice advice{.kind = Advice::Kind::kPageOut,
                .first = id,
                .chunks = chunks,
                .freed_bytes = pages * kPageSize,
                .needs_writing = 2 * dirty > pages};
  const double run = static_cast<double>(pages) / std::popcount(chunks & ~(chunks << 1));
  double weight = std::min(1.0, 0.25 + 0.75 * run / kLongRunPages);
  if (sample.is_huge) {
    advice.kind = Advice::Kind::kPageOutHuge;
  }
  if (may_join && is_joinable(sample) && pages >= kFewestIdlePagesToJoin &&
      dirty >= kFewestDirtyPagesToJoin) {
    advice.kind = Advice::Kind::kJoinAndPageOut;
    advice.needs_writing = true;
  } else if (!advice.needs_writing) {
    weight *= kCleanWeight;
  } else if (!sample.is_huge) {
    weight *= kSmallDirtyWeight;
  }
  return Victim{advice, std::chrono::duration_cast<Duration>(rest * weight)};
}

}  // namespace

// Either all its idle chunks go, or those that are much the best.
std::optional<Victim> choose_victim(RegionId id, const RegionSample& sample,
                                    const RegionHistory& history, bool may_join, Instant now) {
  const ChunkSet idle = history.idle_chunks();
  std::array<Duration, kRegionChunks> rests{};
  for (const unsigned chunk : SetBits(idle)) {
    rests[chunk] = history.likely_rest(chunk, now);
  }
  std::optional<Victim> best;
  for (const Duration least : {Duration{}, std::ranges::max(rests) / 2}) {
    ChunkSet chunks = 0;
    Duration shortest = Duration::max();
    for (const unsigned chunk : SetBits(idle)) {
      if (rests[chunk] >= least) {
        chunks |= bit(chunk);
        shortest = std::min(shortest, rests[chunk]);
      }
    }
    const std::optional<Victim> victim = price(id, sample, chunks, shortest, may_join);
    if (victim && (!best || victim->worth > best->worth)) {
      best = victim;
    }
  }
  return best;
}

}  // namespace spillway::policy
