#include "policy/eviction/page_clock.h"

namespace spillway::policy {
namespace {

// Rounds are quick only where advice frees little, as among pages that a fork shares. They would
// then drive out the few busy pages that it does reach.
constexpr Duration kShortestRound = 2s;

}  // namespace

std::optional<Advice> PageClock::take_victim(Instant now) {
  if (ahead_.empty() && now >= next_round_) {
    ahead_ = source_.list();
    next_round_ = now + kShortestRound;
  }
  while (!ahead_.empty()) {
    Advice advice{
        .kind = Advice::Kind::kPageOutSingly, .first = ahead_.back(), .needs_writing = true};
    ahead_.pop_back();
    const std::optional<RegionSample> sample = source_.sample(advice.first);
    if (sample && chunks_with(sample->present) != 0) {
      for (size_t chunk = 0; chunk < kRegionChunks; ++chunk) {
        advice.pages[chunk] = sample->present[chunk] & ~sample->accessed[chunk];
      }
      advice.freed_bytes = count_pages(advice.pages) * kPageSize;
      return advice;
    }
  }
  return std::nullopt;
}

}  // namespace spillway::policy
