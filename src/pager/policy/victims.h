#pragma once

#include "pager/address_spaces.h"

namespace spillway::pager {

struct Victim {
  AddressSpaces::Pointer space;
  uintptr_t base = 0;
  Duration worth{};
  // Whether to take the awkward pages too: those shared with another process, and those that can
  // be evicted only while the process is held still.
  bool thorough = false;
  bool relative = false;  // Chosen only because of another victim.
};

// The replacement policy: which region of the whole container to sweep next. Not thread-safe.
class Victims {
 public:
  explicit Victims(AddressSpaces& spaces) : spaces_(spaces) {}

  // Takes each space's lock in turn.
  std::optional<Victim> next();
  // After a thorough sweep: a shared page is freed only when every process has let go of it.
  void add_relatives_of(const Victim& victim);
  // Whether the last next() found nothing.
  bool exhausted() const { return exhausted_; }
  void clear() { best_last_.clear(); }

 private:
  void rank(Instant now);

  AddressSpaces& spaces_;
  std::vector<Victim> best_last_;
  Instant ranked_at_{};
  bool exhausted_ = false;
  uint64_t spaces_dropped_ = 0;
};

}  // namespace spillway::pager
