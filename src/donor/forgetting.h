#pragma once

// A donor's part in `spillway forget`. Each `subject` is a Name::of_volume().

#include <vector>

#include "donor/ledger.h"
#include "protocol/volume_key.h"

namespace spillway {

// Those that hold slabs here or are connected, as many as fit in a reply. The silent come last.
// If the subject's volume is one that this donor's own agent lists, there is only that.
std::vector<VolumeReport> list_volumes_of_host(const Ledger& ledger, const Name& subject);

// The agents that those volumes have named. They need not be among anybody's peers.
std::vector<Address> list_agents_of_host(const Ledger& ledger, const Name& subject);

// For the donor's own operator. Deletes the volume's slabs, and returns what it deleted. That is
// nothing unless its lease has run out.
std::vector<VolumeReport> forget_volume(Ledger& ledger, const Name& subject);

// Frees the slabs of the volume that has signed, whoever brings its word, and returns what it
// freed. The signature is checked only if there are any, and it fails if that is wrong.
Result<std::vector<VolumeReport>> obey_release(Ledger& ledger, const SignedRelease& release);

}  // namespace spillway
