#pragma once

#include <set>

#include "pager/address_spaces.h"

namespace spillway::pager {

struct Victim {
  AddressSpaces::Pointer space;
  uintptr_t base = 0;
  // Whether to take the awkward pages too: those shared with another process, and those that can
  // be evicted only while the process is held still.
  bool thorough = false;
  bool relative = false;  // Chosen only because of another victim.
};

// The replacement policy: which region of the whole container to sweep next. Thread-safe.
class Victims {
 public:
  explicit Victims(AddressSpaces& spaces) : spaces_(spaces) {}

  // Takes each space's lock in turn. The region is not given out again until finish().
  std::optional<Victim> next();
  // If some of the pages were shared, the same region of every other process comes next: a shared
  // page is freed only when all have let go of it.
  void finish(const Victim& victim, bool some_were_shared);

  // What the latest evictions have achieved.
  Payoff recent_payoff() const { return recent_payoff_; }

 private:
  using Key = std::pair<const AddressSpace*, uintptr_t>;

  void rank(Instant now);

  AddressSpaces& spaces_;
  std::atomic<Payoff> recent_payoff_ = 0;

  std::mutex mutex_;
  std::vector<Victim> best_last_;
  std::set<Key> being_swept_;
  Experience experience_;
  Instant ranked_at_{};
  uint64_t spaces_dropped_ = 0;
};

}  // namespace spillway::pager
