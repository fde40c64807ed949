#include "policy/eviction/planner.h"

#include <algorithm>

namespace spillway::policy {
namespace {

// Each call shoots down the TLB once, and keeps the process from changing its mappings.
constexpr unsigned kMostRegionsClearedAtOnce = 8;
// Pages that are locked, pinned or shared stay, whatever is advised.
constexpr Duration kRetryAfter = 1s;
constexpr Duration kHotRegionLookInterval = 200ms;
constexpr Duration kJoinRetryAfter = 5s;
constexpr Duration kSplitRetryAfter = 100ms;
// While victims of this worth make up less than this part of the memory, bits are cleared sooner.
constexpr Duration kGoodWorth = 500ms;
constexpr uint64_t kStockDivisor = 16;
constexpr int kHaste = 4;

void add_clearing(RegionId id, std::vector<Advice>& advice) {
  Advice* const last = advice.empty() ? nullptr : &advice.back();
  if (last != nullptr && last->kind == Advice::Kind::kClear &&
      last->regions < kMostRegionsClearedAtOnce &&
      id == RegionId{last->first.process, last->first.start + last->regions * kRegionBytes}) {
    ++last->regions;
  } else {
    advice.push_back({.kind = Advice::Kind::kClear, .first = id});
  }
}

}  // namespace

std::vector<Advice> Planner::look(size_t most, Mood mood, Instant now) {
  if (is_between_passes()) {
    listed_ = source_.list();
    next_ = 0;
    ++pass_;
  }
  std::vector<Advice> advice;
  for (const size_t end = std::min(listed_.size(), next_ + most); next_ < end; ++next_) {
    look_at(listed_[next_], mood, now, advice);
  }
  if (is_between_passes()) {
    end_pass();
  }
  return advice;
}

std::optional<RegionSample> Planner::refresh(RegionId id, Region& region, Mood mood, Instant now) {
  const std::optional<RegionSample> sample = source_.sample(id);
  region.looked_at = now;
  region.victim.reset();
  const unsigned pages_before =
      std::exchange(region.pages, sample ? count_pages(sample->present) : 0);
  if (!sample) {
    return sample;
  }
  const unsigned swapped = count_pages(sample->swapped);
  const uint64_t left = minus_or_zero(swapped, std::exchange(region.swapped_pages, swapped));
  if (!std::exchange(region.was_paged_out, false)) {
    taken_by_kernel_ += left * kPageSize;
  } else if (region.pages >= pages_before) {
    region.page_out_from = now + kRetryAfter;
  }
  region.history.observe(*sample, now);
  if (now >= region.page_out_from) {
    const bool may_join = mood.may_join && now >= region.join_from;
    region.victim = choose_victim(id, *sample, region.history, may_join, now);
  }
  return sample;
}

void Planner::look_at(RegionId id, Mood mood, Instant now, std::vector<Advice>& advice) {
  Region& region = regions_.try_emplace(id, now).first->second;
  region.pass = pass_;
  const int haste = mood.is_pressed && stock_bytes_ < resident_bytes_ / kStockDivisor ? kHaste : 1;
  // Until its bits are cleared, a region that is all in use has nothing more to show.
  const bool is_known_hot = region.pages == kRegionPages && region.history.idle_chunks() == 0 &&
                            now - region.looked_at < kHotRegionLookInterval &&
                            !region.was_paged_out &&
                            !region.history.is_due_for_clearing(now, haste);
  if (region.is_busy || is_known_hot) {
    return;
  }
  if (!refresh(id, region, mood, now)) {
    return;
  }
  // A huge page that stays would be copied whole after a fork, stay charged when a part is freed,
  // and count whole when a part is pinned. Without pressure, even one that was written stays.
  if (region.joined_frame != 0 && (region.pages != 0 || !mood.is_pressed) &&
      now >= region.split_from) {
    region.is_busy = true;
    advice.push_back(
        {.kind = Advice::Kind::kSplit, .first = id, .joined_frame = region.joined_frame});
  } else if (region.history.is_due_for_clearing(now, haste)) {
    region.is_busy = true;
    add_clearing(id, advice);
  }
}

void Planner::end_pass() {
  std::erase_if(regions_, [this](const auto& entry) {
    return entry.second.pass != pass_ && !entry.second.is_busy;
  });
  ranked_.clear();
  resident_bytes_ = stock_bytes_ = 0;
  for (const auto& [id, region] : regions_) {
    resident_bytes_ += region.pages * kPageSize;
    if (region.victim) {
      ranked_.push_back(*region.victim);
      stock_bytes_ += region.victim->worth >= kGoodWorth ? region.victim->advice.freed_bytes : 0;
    }
  }
  std::ranges::sort(ranked_, {}, &Victim::worth);
}

std::optional<Advice> Planner::take_victim(Duration least_worth, Mood mood, Instant now) {
  while (!ranked_.empty() && ranked_.back().worth >= least_worth) {
    const Victim ranked = ranked_.back();
    ranked_.pop_back();
    Region& region = regions_.at(ranked.advice.first);
    // It may have been used since it was ranked.
    if (!region.is_busy && refresh(ranked.advice.first, region, mood, now) && region.victim &&
        region.victim->worth >= ranked.worth / 2) {
      region.is_busy = true;
      return std::exchange(region.victim, std::nullopt)->advice;
    }
  }
  return std::nullopt;
}

void Planner::note_end(const Advice& advice, uint64_t joined_frame, Instant now) {
  for (unsigned i = 0; i < advice.regions; ++i) {
    Region& region = regions_.at({advice.first.process, advice.first.start + i * kRegionBytes});
    region.is_busy = false;
    if (advice.kind == Advice::Kind::kClear) {
      region.history.note_cleared(now);
    } else if (advice.kind == Advice::Kind::kSplit) {
      region.joined_frame = joined_frame;
      region.split_from = now + kSplitRetryAfter;
    } else {
      region.was_paged_out = true;
      region.history.note_paged_out(advice.chunks);
    }
    if (advice.kind == Advice::Kind::kJoinAndPageOut && joined_frame != 0) {
      region.joined_frame = joined_frame;
    } else if (advice.kind == Advice::Kind::kJoinAndPageOut) {
      region.join_from = now + kJoinRetryAfter;
    }
  }
}

}  // namespace spillway::policy
