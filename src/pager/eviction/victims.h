#pragma once

#include <set>

#include "pager/accounting/eviction_feedback.h"
#include "pager/policy/ranking.h"
#include "pager/shared/shared_objects.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

struct Victim {
  bool thorough() const { return extent == Extent::kThorough; }

  SpaceRegistry::Pointer space;
  uintptr_t base = 0;
  Extent extent = Extent::kEasy;
  bool relative = false;          // Chosen only because of another victim.
  SharedObjects::Pointer object;  // In place of the space, for shared memory.
};

// Hands out the regions to evict from, of the whole container, as a Ranking orders them.
// Thread-safe.
class Victims {
 public:
  // Each ranking updates `feedback`.
  Victims(SpaceRegistry& spaces, const SharedObjects& objects, EvictionFeedback& feedback)
      : spaces_(spaces), objects_(objects), feedback_(feedback) {}

  // The region is not given out again until finish().
  std::optional<Victim> next(bool faults_wait_for_room);
  // The same for a sample, if random faults and evictions have cost enough to justify one.
  std::optional<Victim> next_to_sample();
  // If some of the pages were shared, the same region of every other process comes next: a shared
  // page is freed only when all have let go of it.
  void finish(const Victim& victim, size_t evicted, bool some_were_shared);

 private:
  using Key = std::pair<const void*, uintptr_t>;  // The space or the object, and the base.

  static Key key_of(const Victim& victim);
  void rank(bool faults_wait_for_room, Instant now);
  std::optional<Victim> take_from(std::vector<Victim>& best_last);

  SpaceRegistry& spaces_;
  const SharedObjects& objects_;
  EvictionFeedback& feedback_;

  std::mutex mutex_;
  std::vector<Victim> best_last_;
  std::vector<Victim> to_sample_;
  size_t random_faults_ = 0;  // Or their equivalent, not yet spent on a sample.
  std::set<Key> being_reclaimed_;
  EvictionStats stats_;
  Instant stale_at_{};
  uint64_t spaces_dropped_ = 0;
};

}  // namespace spillway::pager
