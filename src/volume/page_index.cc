#include "volume/page_index.h"

#include <utility>

namespace spillway {
namespace {

// A hash table is made 5/8 full, and is made anew when it is 7/8 full or has too many bytes a page.
constexpr uint32_t kEighthsFullWhenNew = 5;
constexpr uint32_t kEighthsFullAtMost = 7;
constexpr uint64_t kMostBytesPerPage = 11;
constexpr uint32_t kSpareSlots = 4;  // So that a tiny one is not made anew for each page.
constexpr size_t kPrefetchDistance = 16;

}  // namespace

PageIndex::Shard PageIndex::Shard::with_room_for(uint32_t pages) {
  const size_t slots = pages == 0 ? 0 : pages * 8 / kEighthsFullWhenNew + kSpareSlots;
  if (slots * (sizeof(Key) + sizeof(Place)) >= kKeys * sizeof(Place)) {
    return {{}, std::vector(kKeys, kEmpty)};
  }
  return {std::vector<Key>(slots), std::vector(slots, kEmpty)};
}

bool PageIndex::Shard::is_crowded() const {
  return places.size() < kKeys && (count + 1) * size_t{8} > places.size() * kEighthsFullAtMost;
}

bool PageIndex::Shard::is_wasteful() const {
  return count == 0 || bytes() > (count + kSpareSlots) * kMostBytesPerPage;
}

Place PageIndex::Shard::put(Key key, Place place) {
  const size_t slot = slot_for(key);
  if (!keys.empty()) {
    keys[slot] = key;
  }
  count += places[slot] == kEmpty ? 1 : 0;
  return std::exchange(places[slot], place);
}

// Moves back each later entry that a search would no longer reach.
void PageIndex::Shard::close_gap(size_t gap) {
  const auto distance = [this](size_t from, size_t to) {
    return to >= from ? to - from : to + keys.size() - from;
  };
  for (size_t slot = after(gap); places[slot] != kEmpty; slot = after(slot)) {
    if (distance(home_of(keys[slot]), slot) >= distance(gap, slot)) {
      keys[gap] = keys[slot];
      places[gap] = std::exchange(places[slot], kEmpty);
      gap = slot;
    }
  }
}

void PageIndex::resize(Shard& shard, uint32_t pages) {
  const Shard old = std::exchange(shard, Shard::with_room_for(pages));
  for (size_t slot = 0; slot < old.places.size(); ++slot) {
    if (old.places[slot] != kEmpty) {
      shard.put(old.key_in(slot), old.places[slot]);
    }
  }
  slot_bytes_ += shard.bytes() - old.bytes();
}

std::optional<Place> PageIndex::set(PageNumber page, Place place) {
  if (shard_of(page) >= shards_.size()) {
    shards_.resize(shard_of(page) + 1);
  }
  Shard& shard = shards_[shard_of(page)];
  if (shard.is_crowded()) {
    resize(shard, shard.count + 1);
  }
  const Place before = shard.put(key_of(page), place);
  size_ += before == kEmpty ? 1 : 0;
  return unless_empty(before);
}

std::vector<Place> PageIndex::set_all(const EntrySource& source) {
  std::vector<uint32_t> counts;
  source([&](std::span<const Entry> entries) {
    for (const Entry& entry : entries) {
      counts.resize(std::max<size_t>(counts.size(), shard_of(entry.page) + 1));
      ++counts[shard_of(entry.page)];
    }
  });
  shards_.resize(std::max(shards_.size(), counts.size()));
  for (size_t i = 0; i < counts.size(); ++i) {
    resize(shards_[i], shards_[i].count + counts[i]);
  }
  std::vector<Place> displaced;
  source([&](std::span<const Entry> entries) {
    for (size_t i = 0; i < entries.size(); ++i) {
      const PageNumber coming = entries[std::min(i + kPrefetchDistance, entries.size() - 1)].page;
      const Shard& shard = shards_[shard_of(coming)];
      const size_t slot = shard.keys.empty() ? key_of(coming) : shard.home_of(key_of(coming));
      __builtin_prefetch(&shard.places[slot]);
      __builtin_prefetch(shard.keys.empty() ? static_cast<const void*>(&shard) : &shard.keys[slot]);
      if (const std::optional<Place> before = set(entries[i].page, entries[i].place)) {
        displaced.push_back(*before);
      }
    }
  });
  return displaced;
}

std::optional<Place> PageIndex::erase(PageNumber page) {
  const std::optional<Place> before = find(page);
  if (!before) {
    return std::nullopt;
  }
  Shard& shard = shards_[shard_of(page)];
  const size_t slot = shard.slot_for(key_of(page));
  shard.places[slot] = kEmpty;
  --shard.count;
  if (shard.is_wasteful()) {
    resize(shard, shard.count);
  } else if (!shard.keys.empty()) {
    shard.close_gap(slot);
  }
  if (--size_ == 0) {
    shards_ = std::vector<Shard>();
  }
  return before;
}

void PageIndex::for_each_page(const std::function<void(PageNumber)>& visit) const {
  for (size_t high = 0; high < shards_.size(); ++high) {
    const Shard& shard = shards_[high];
    for (size_t slot = 0; slot < shard.places.size(); ++slot) {
      if (shard.places[slot] != kEmpty) {
        visit(static_cast<PageNumber>(high * kKeys + shard.key_in(slot)));
      }
    }
  }
}

}  // namespace spillway
