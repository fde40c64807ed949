#pragma once

#include <algorithm>
#include <vector>

#include "pager/pages/page_set.h"

namespace spillway::pager {

// Where a program has been discarding memory that it had used, and how much. Not thread-safe.
class Discards {
 public:
  struct Place {
    uintptr_t address;
    uint64_t bytes = 0;
  };

  void note(uintptr_t address, uint64_t bytes) {
    const auto near = std::ranges::find(places_, region_of(address),
                                        [](Place place) { return region_of(place.address); });
    if (near != places_.end()) {
      *near = {address, near->bytes + bytes};
    } else if (bytes > 0 && places_.size() < kMostPlaces) {
      places_.push_back({address, bytes});
    }
  }

  const std::vector<Place>& places() const { return places_; }
  void clear() { places_.clear(); }

 private:
  static constexpr size_t kMostPlaces = 128;

  std::vector<Place> places_;
};

}  // namespace spillway::pager
