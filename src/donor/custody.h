#pragma once

// What a donor knows of a slab's stripe, and the rules by which that changes. It all lies in the
// slab's header, so it lasts as long as the bytes do.

#include <optional>

#include "donor/ledger.h"
#include "protocol/peer_messages.h"

namespace spillway {

// SlabHeader::notes.
struct CopyNotes {
  Doubts doubts;
  HostMask holders = 0;     // Other hosts that have been seen to hold the stripe. Only a hint.
  uint32_t is_fetched = 0;  // 1 if the slab came from another donor.
};

std::optional<Charter> charter_of(const Slab& slab);
// The same as its charter's host at that place, but quicker.
CharterHost host_of(const Slab& slab, HostIndex host);
CopyNotes notes_of(const Slab& slab);
// Whether its charter has Custody::kHolders.
bool is_in_holders_custody(const Slab& slab);
uint16_t traits_of(const Slab& slab);
// Call it when those have changed.
void tell_owner(const Slab& slab);
// Whether it is whole and not known to be bad, so that another holder may copy it or count on it.
bool is_sound(const Slab& slab);
// The volume wrote or checked it, or two holders of which that is true agreed on it.
bool is_trusted(const Slab& slab);

// How the charter's host `own` names itself, and the slab of its host `other`.
PeerClaim claim_to(const Charter& charter, HostIndex own, HostIndex other);
// Null unless the slab is of that stripe, and its own charter names the sender.
Slab* find_claimed(Ledger& ledger, SlabId id, const PeerClaim& claim);

// For a kCharter. Fails if the charter is not for this slab.
Result<Outcome> take_charter(Ledger& ledger, Slab& slab, const Charter& charter);
// For Mark::kChecked and Mark::kBad.
void take_mark(Ledger& ledger, Slab& slab, Mark mark);
// If it is in its holders' custody, it takes no write ever again. Its volume is told.
void seal(Ledger& ledger, Slab& slab);
// Changes CopyNotes::holders, but for places that are beyond the charter's end.
void note_holders(Ledger& ledger, Slab& slab, HostMask added, HostMask removed);
void note_holder(Ledger& ledger, Slab& slab, const CharterHost& holder);

// For an owner that has proved its token. Anybody can sign a charter with a key of their own and
// another's token, so what peers have brought under any other key than this is not the volume's.
void disown_forgeries(Ledger& ledger, Tenant& tenant, const PublicKey& key);

}  // namespace spillway
