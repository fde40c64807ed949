#pragma once

#include <array>
#include <unordered_map>

#include "volume/seal.h"

namespace spillway {

// A stripe and a cell in it, in one number.
enum class Place : uint32_t {};

struct [[gnu::packed]] PageEntry {
  Place place;
  Seal seal;
};
static_assert(sizeof(PageEntry) == 22);

// Where each page's latest acknowledged contents are.
class PageTable {
 public:
  // Null if the page holds nothing. Valid until the table next changes.
  const PageEntry* find(PageNumber page) const {
    const auto leaf = leaves_.find(leaf_of(page));
    if (leaf == leaves_.end()) {
      return nullptr;
    }
    const PageEntry& entry = leaf->second.entries[index_of(page)];
    return is_used(entry) ? &entry : nullptr;
  }

  // Whether the page still holds that very write.
  bool is_current(PageNumber page, uint64_t write_number) const {
    const PageEntry* entry = find(page);
    return entry != nullptr && entry->seal.write_number == write_number;
  }

  void set(PageNumber page, const PageEntry& entry) {
    Leaf& leaf = leaves_[leaf_of(page)];
    if (!is_used(std::exchange(leaf.entries[index_of(page)], entry))) {
      ++leaf.used;
      ++size_;
    }
  }

  // The page must hold something.
  void erase(PageNumber page) {
    const auto leaf = leaves_.find(leaf_of(page));
    leaf->second.entries[index_of(page)] = {};
    --size_;
    if (--leaf->second.used == 0) {
      leaves_.erase(leaf);
    }
  }

  uint64_t size() const { return size_; }
  uint64_t memory_bytes() const { return leaves_.size() * sizeof(Leaf); }

 private:
  static constexpr uint32_t kLeafPages = 256;

  struct Leaf {
    std::array<PageEntry, kLeafPages> entries{};
    uint16_t used = 0;
  };

  static uint32_t leaf_of(PageNumber page) { return static_cast<uint32_t>(page) / kLeafPages; }
  static uint32_t index_of(PageNumber page) { return static_cast<uint32_t>(page) % kLeafPages; }
  static bool is_used(const PageEntry& entry) { return entry.seal.write_number != 0; }

  std::unordered_map<uint32_t, Leaf> leaves_;
  uint64_t size_ = 0;
};

}  // namespace spillway
