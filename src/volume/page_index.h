#pragma once

#include <optional>
#include <vector>

#include "volume/page_store.h"

namespace spillway {

// A stripe and a cell in it, in one number. Never UINT32_MAX.
enum class Place : uint32_t {};

// A map from pages to places. It takes 4 bytes a page where page numbers are dense and at most 11
// where they are not, plus under 10 MiB, and it shrinks as pages go. No change moves more than
// 65,536 entries.
class PageIndex {
 public:
  struct Entry {
    PageNumber page;
    Place place;
  };
  // Calls its argument with some entries at a time, and with the same ones whenever it is called.
  using EntrySource = std::function<void(const std::function<void(std::span<const Entry>)>&)>;

  std::optional<Place> find(PageNumber page) const {
    if (shard_of(page) >= shards_.size() || shards_[shard_of(page)].count == 0) {
      return std::nullopt;
    }
    const Shard& shard = shards_[shard_of(page)];
    return unless_empty(shard.places[shard.slot_for(key_of(page))]);
  }

  // Both return where the page was before.
  std::optional<Place> set(PageNumber page, Place place);
  std::optional<Place> erase(PageNumber page);
  // As set() for each, but several times as fast. Returns all that set() would have.
  std::vector<Place> set_all(const EntrySource& source);

  void for_each_page(const std::function<void(PageNumber)>& visit) const;

  uint64_t size() const { return size_; }
  uint64_t memory_bytes() const { return shards_.capacity() * sizeof(Shard) + slot_bytes_; }

 private:
  using Key = uint16_t;  // The low half of a page number. The high half chooses the shard.

  static constexpr uint32_t kKeys = 65536;
  static constexpr Place kEmpty{UINT32_MAX};

  // A hash table with linear probing; or, once that would be no smaller, a slot for every key.
  struct Shard {
    std::vector<Key> keys;  // Empty if every key has its own slot.
    std::vector<Place> places;
    uint32_t count = 0;

    static Shard with_room_for(uint32_t pages);

    // Multiplying by 2^16 over the golden ratio spreads runs and strides evenly.
    size_t home_of(Key key) const { return static_cast<Key>(key * 40503U) * keys.size() / kKeys; }
    size_t after(size_t slot) const { return slot + 1 == keys.size() ? 0 : slot + 1; }
    // The slot that has the key, or else the empty one where it belongs.
    size_t slot_for(Key key) const {
      if (keys.empty()) {
        return key;
      }
      size_t slot = home_of(key);
      while (places[slot] != kEmpty && keys[slot] != key) {
        slot = after(slot);
      }
      return slot;
    }
    Key key_in(size_t slot) const { return keys.empty() ? slot : keys[slot]; }
    Place put(Key key, Place place);
    void close_gap(size_t gap);
    bool is_crowded() const;
    bool is_wasteful() const;
    uint64_t bytes() const { return keys.size() * sizeof(Key) + places.size() * sizeof(Place); }
  };

  static uint32_t shard_of(PageNumber page) { return static_cast<uint32_t>(page) / kKeys; }
  static Key key_of(PageNumber page) { return static_cast<Key>(page); }
  static std::optional<Place> unless_empty(Place place) {
    return place == kEmpty ? std::nullopt : std::optional(place);
  }
  void resize(Shard& shard, uint32_t pages);

  std::vector<Shard> shards_;
  uint64_t size_ = 0;
  uint64_t slot_bytes_ = 0;
};

}  // namespace spillway
