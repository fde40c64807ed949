#pragma once

// The part of a reclaim that frees unsaved slabs in their holders' custody.

#include "donor/leaver.h"

namespace spillway {

enum class Haste : uint8_t {
  kAsking,    // In place of a slab that is refused, another draws a ticket.
  kRacing,    // For one that is refused, an heir races the disk.
  kLastCall,  // Slabs of other kinds are no longer counted on.
};

// Whether these functions see to it, rather than a recall.
bool leaves_by_ticket(const Slab& slab);

// One step toward having no more than `target` bytes lent. It drops slabs for which two racks are
// staying. Returns the bytes of those whose answers are still to be expected.
uint64_t advance_departures(Ledger& ledger, Leaver& leaver, uint64_t target, Haste haste);
// For when time has run out: one rack is enough.
void drop_on_one_yes(Ledger& ledger, Leaver& leaver, uint64_t target);

}  // namespace spillway
