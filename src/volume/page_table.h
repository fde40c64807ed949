#pragma once

#include "volume/page_index.h"
#include "volume/stripe_record.h"

namespace spillway {

struct PageEntry {
  Place place;
  Seal seal;
};

// Where each page's latest acknowledged contents are. It is only an index into the stripes'
// records, from which a revival builds it anew.
class PageTable {
 public:
  // Each column of each stripe has `rows` places, whether or not it has that many cells.
  explicit PageTable(uint32_t rows) : rows_(rows) {}

  // None if the page holds nothing.
  std::optional<PageEntry> find(PageNumber page) const {
    const std::optional<Place> place = index_.find(page);
    if (!place) {
      return std::nullopt;
    }
    return PageEntry{*place, columns_[column_of(*place)][row_of(*place)].seal};
  }

  // Whoever asks is about to read the page, so its record, which is seldom in the cache, is
  // fetched.
  bool holds(PageNumber page) const {
    const std::optional<Place> place = index_.find(page);
    if (place) {
      __builtin_prefetch(&columns_[column_of(*place)][row_of(*place)]);
    }
    return place.has_value();
  }

  // Whether the page still holds that very write.
  bool is_current(PageNumber page, uint64_t write_number) const {
    const std::optional<PageEntry> entry = find(page);
    return entry && entry->seal.write_number == write_number;
  }

  // These return where the pages were before.
  std::optional<Place> set(PageNumber page, Place place) { return index_.set(page, place); }
  std::optional<Place> erase(PageNumber page) { return index_.erase(page); }
  std::vector<Place> set_all(const PageIndex::EntrySource& source) {
    return index_.set_all(source);
  }

  // The cells of the column in which `place` lies. They must last while any page is there.
  void set_column(Place place, const CellRecord* cells) {
    columns_.resize(std::max(columns_.size(), column_of(place) + 1));
    columns_[column_of(place)] = cells;
  }

  void for_each_page(const std::function<void(PageNumber)>& visit) const {
    index_.for_each_page(visit);
  }

  uint64_t size() const { return index_.size(); }
  uint64_t memory_bytes() const { return index_.memory_bytes(); }

 private:
  size_t column_of(Place place) const { return static_cast<uint32_t>(place) / rows_; }
  uint32_t row_of(Place place) const { return static_cast<uint32_t>(place) % rows_; }

  const uint32_t rows_;
  PageIndex index_;
  std::vector<const CellRecord*> columns_;
};

}  // namespace spillway
