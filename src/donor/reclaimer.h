#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "donor/departures.h"

namespace spillway {

// Gets lent memory back by a deadline, and never at the cost of an acknowledged page:
//
//   1. It recalls slabs. A volume releases those it can lose and answers "keep" for the rest.
//   2. In place of those that are kept, or not answered for, it recalls others.
//   3. It parks what is still needed, known last copies first. Meanwhile the volumes move their
//      pages out of recalled slabs and release them. With no others to recall, an idle disk starts
//      on slabs whose answer may yet come.
//
// Unsaved slabs in their holders' custody are not recalled, and go first: see departures.h.
//
// A donor that writes through has nothing to save first. If another's disk cannot save in time what
// is unsaved, or there is none, the reclaim is late: it reports so at the deadline, and goes on
// until the rest has been saved or moved. It is late too if the system is slow to take the memory.
class Reclaimer {
 public:
  using Done = std::function<void(const ReclaimReport&)>;

  Reclaimer(Ledger& ledger, Leaver& leaver);

  void reclaim(uint64_t bytes, Done done);
  // What late reclaims still wait for.
  uint64_t overdue_bytes() const;
  void drain();
  void stop_draining();
  bool is_draining() const { return draining_; }
  // Tells the volumes whether to leave, unless a reclaim is under way and will when it ends.
  void review_standings();

 private:
  struct Request {
    Instant start;
    Instant deadline;
    uint64_t target;  // Done when no more than this is lent.
    ReclaimReport report;
    uint64_t parked_before;
    Done done;
  };

  // The writable slabs, by what can be done about them.
  struct Triage {
    std::vector<Slab*> askable;
    std::vector<Slab*> kept;
    std::vector<Slab*> spare;  // Kept too, but known not to be last copies.
    std::vector<Slab*> silent;
    std::vector<Slab*> awaited;
  };

  void step();
  Haste haste(Instant now) const;
  Triage triage(Instant now);
  void advance(Instant now);
  size_t how_many_to_ask(const Triage& found, size_t unasked, size_t needed, Instant now) const;
  void park_some(std::vector<Slab*> slabs, size_t& needed, Instant now);
  void park_ahead(const std::vector<Slab*>& awaited, Instant now);
  void recall(Slab& slab, Instant now);
  void seize_saved_slabs(uint64_t target);
  void pursue_overdue(Instant now);
  void finish(Request request);
  void report_return(Request& request);

  Ledger& ledger_;
  Leaver& leaver_;
  Clock& clock_;
  std::deque<Request> requests_;         // Oldest first, so their targets fall.
  std::optional<uint64_t> late_target_;  // Of the last request that ended with memory overdue.
  bool draining_ = false;
  std::unique_ptr<Timer> timer_;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
};

}  // namespace spillway
