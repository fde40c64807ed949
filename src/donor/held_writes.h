#pragma once

#include <map>
#include <vector>

#include "donor/write_behind.h"

namespace spillway {

// The writes that lie in their slabs but are not acknowledged yet, because too much is unsaved.
//
// Nothing is promised of such a write, so a reclaim need not save it, and it counts as unsaved only
// from its acknowledgement on. That is why a donor can go on receiving however far behind its disk
// is, and no read ever queues behind a write. They go in order of arrival, but a repair's first.
class HeldWrites {
 public:
  class Writer {
   public:
    // These must not call back.
    virtual void answer_held_write(const Header& request, Outcome outcome) = 0;
    // A page-out has waited for a disk that other donors do not share.
    virtual void tell_of_slow_disk(const Slab& slab) = 0;

   protected:
    ~Writer() = default;
  };

  HeldWrites(Ledger& ledger, WriteBehind& write_behind)
      : ledger_(ledger), write_behind_(write_behind) {}

  // Call it once the write's bytes are in the slab. Returns its outcome, unless it is held.
  std::optional<Outcome> submit(Writer& writer, Tenant& tenant, const Header& request,
                                std::span<const Extent> extents);
  // Answers those whose turn has come, and those whose slabs are going.
  void review();
  // Its writes are never answered.
  void abandon(const Writer& writer);

 private:
  struct Write {
    Writer* writer;
    Tenant* tenant;
    Header request;
    std::vector<Extent> extents;
    Instant tell_at;
  };

  std::optional<Outcome> decide(Slab* slab, std::span<const Extent> extents, bool has_turn);
  bool has_room(Instant urgent_at) const;

  Ledger& ledger_;
  WriteBehind& write_behind_;
  std::multimap<Instant, Write> queue_;  // By when each may use the room that is kept for repairs.
};

}  // namespace spillway
