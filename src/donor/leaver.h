#pragma once

#include <list>
#include <memory>

#include "donor/succession.h"

namespace spillway {

// One attempt to leave a stripe. It belongs to its slab, and answers to it count for no other.
struct Departure {
  enum class Purpose : uint8_t {
    kReclaim,  // The Reclaimer decides when it is dropped, and an heir takes its seat.
    kSurplus,  // It is dropped as soon as it may be, and nobody takes its seat.
  };

  Slab& slab;
  Purpose purpose;
  uint64_t ticket;
  Instant started_at;
  std::shared_ptr<StripeView> view;
  HostMask yes = 0;
  HostMask awaited = 0;
  HostMask answered = 0;  // At least once, either way.
  HostMask absent = 0;    // Have said that they do not hold the stripe, so hints of them are stale.
  Instant asked_at{};
  bool has_asked_everyone = false;
  bool has_called_heir = false;
  bool is_heir_whole = false;

  // How many racks have promised a copy.
  size_t racks_staying() const;
};

// Lets the holders of a stripe agree, without its volume, which of them may drop their slabs.
// sim/model/leave.pml is a model of these rules:
//
//   1. A leaver seals its slab, raises the slab's clock by one and takes that for its ticket.
//   2. A holder says yes if it has a copy that the leaver may count on, and is staying or has a
//      higher ticket. It first raises its clock to the leaver's ticket.
//   3. With yes from two racks the slab may be dropped. A reclaim that is out of time needs one.
//
// Of all that ever drop, take the one with the highest ticket. Those that told it yes have or will
// draw higher tickets, so they never drop. No timer has any bearing on that.
class Leaver {
 public:
  static constexpr size_t kRacksToStay = 2;

  Leaver(Ledger& ledger, PeerLinks& links);

  // Whether it may draw a ticket, or has one.
  static bool may_leave(const Slab& slab);

  // For such a slab. If it is leaving already, only a reclaim changes the purpose.
  void start(Slab& slab, Departure::Purpose purpose);
  // Whether it is too early to count it as refused, and look for another way.
  bool expects_answers(const Departure& departure) const;
  // Has its seat's next heir fetch a copy, which may then say yes. It does nothing the second time.
  void call_heir(Slab& slab);
  // Destroys the slab. At least one rack must be staying.
  void drop(Slab& slab);
  // If it is leaving for that purpose, it stays after all. It is still sealed.
  static void stop(Slab& slab, Departure::Purpose purpose);
  // For a volume whose lease has run out. The donors in its own rack hold too much of it for a slow
  // disk, so they leave, and only the other two seats are parked.
  void leave_first_seats(Tenant& tenant);

  // For a kAsk, from a host that the slab's charter names.
  Outcome answer(Slab& slab, const Question& question, HolderHints& hints);
  // Call it every second, so that a reclaim waits for no handshake with other holders.
  void keep_links();

 private:
  void step();
  void ask_holders(Departure& departure);
  void ask(Departure& departure, HostMask hosts);
  void hear(Departure& departure, HostIndex host, Outcome outcome, Bytes body);

  Ledger& ledger_;
  Clock& clock_;
  PeerLinks& links_;
  std::list<std::weak_ptr<Departure>> departures_;
  std::list<std::shared_ptr<Succession>> successions_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
