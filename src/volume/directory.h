#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/spin_mutex.h"
#include "env/address.h"
#include "env/disk.h"
#include "protocol/messages.h"
#include "volume/page_table.h"

namespace spillway {

// A slab's donor, or its place on the local disk.
using SlabSource = std::variant<Address, FilePlace>;

// What a Ticket holds.
struct Whereabouts {
  SlabSource source;
  SlabId slab;
  uint32_t offset;
  PageNumber page;
  Seal seal;

  static Whereabouts from(const Ticket& ticket) {
    Whereabouts result;
    std::memcpy(static_cast<void*>(&result), &ticket, sizeof result);
    return result;
  }
};
static_assert(sizeof(Whereabouts) <= sizeof(Ticket) && std::is_trivially_copyable_v<Whereabouts>);

// The page table, and for each column of each stripe a route to the slab to read it from: all
// that a reader's thread needs. Only the volume's thread changes it, so that one reads it without
// the lock, and nobody holds the lock for more than one batch.
class Directory {
 public:
  struct ReadRoute {
    SlabSource source;
    SlabId slab;
  };
  // Read-ahead goes to another copy where there is one, so that no demand queues behind it.
  struct ReadRoutes {
    ReadRoute for_demand;
    ReadRoute for_read_ahead;
  };

  Directory(uint32_t rows, uint32_t page_size) : page_size_(page_size), pages_(rows) {}

  const PageTable& pages() const { return pages_; }

  // These four are PageTable's.
  std::optional<Place> set(PageNumber page, Place place) {
    const std::lock_guard lock(mutex_);
    return pages_.set(page, place);
  }

  std::optional<Place> erase(PageNumber page) {
    const std::lock_guard lock(mutex_);
    return pages_.erase(page);
  }

  std::vector<Place> set_all(const PageIndex::EntrySource& source) {
    const std::lock_guard lock(mutex_);
    return pages_.set_all(source);
  }

  void set_column(Place place, const CellRecord* cells) {
    const std::lock_guard lock(mutex_);
    pages_.set_column(place, cells);
  }

  // For the column in which `place` lies.
  void set_read_routes(Place place, const std::optional<ReadRoutes>& read_routes) {
    const std::lock_guard lock(mutex_);
    read_routes_.resize(std::max(read_routes_.size(), column_of(place) + 1));
    read_routes_[column_of(place)] = read_routes;
  }

  // As PageStore::can_read(). Thread-safe.
  bool can_read(std::span<const PageNumber> pages) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(pages, [&](PageNumber page) {
      const std::optional<PageEntry> entry = pages_.find(page);
      return entry && read_routes_[column_of(entry->place)];
    });
  }

  // As PageStore::locate(). Thread-safe.
  bool locate(std::span<const PageNumber> pages, Urgency urgency, Ticket* tickets) const {
    const std::lock_guard lock(mutex_);
    for (const PageNumber page : pages) {
      const std::optional<PageEntry> entry = pages_.find(page);
      if (!entry || !read_routes_[column_of(entry->place)]) {
        return false;
      }
      const ReadRoutes& both = *read_routes_[column_of(entry->place)];
      const ReadRoute& route = urgency == Urgency::kDemand ? both.for_demand : both.for_read_ahead;
      const uint32_t row = pages_.row_of(entry->place);
      const Whereabouts found{route.source, route.slab, row * page_size_, page, entry->seal};
      std::memcpy(tickets++, &found, sizeof found);
    }
    return true;
  }

 private:
  size_t column_of(Place place) const { return pages_.column_of(place); }

  const uint32_t page_size_;

  mutable SpinMutex mutex_;
  PageTable pages_;
  std::vector<std::optional<ReadRoutes>> read_routes_;
};

}  // namespace spillway
