#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "container/range.h"

namespace spillway::pager {

// Where in one address space each shared object may be mapped, so that an eviction need not list
// thousands of mappings. See mappings_of() in sharers.h, its only user.
struct SharedPlaces {
  std::mutex mutex;
  // The moves that had been read, and the objects that had been made evictable, by then.
  std::optional<std::pair<uint64_t, uint64_t>> listed_after;
  std::map<uint64_t, std::vector<Range>> by_inode;
};

}  // namespace spillway::pager
