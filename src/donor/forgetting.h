#pragma once

// A donor's part in `spillway forget`. Each `subject` is a Name::of_volume().

#include <vector>

#include "donor/ledger.h"

namespace spillway {

// Those that hold slabs here or are connected, as many as fit in a reply. The silent come last.
// If the subject's volume is one that this donor's own agent lists, there is only that.
std::vector<VolumeReport> list_volumes_of_host(const Ledger& ledger, const Name& subject);

// Deletes the volume's slabs, and returns what it deleted. That is nothing unless its lease has run
// out. A caller on the volume's host is obeyed, and one on the donor's while all that host's
// volumes are silent. No other is: the secret alone must not destroy a paused host's pages.
std::vector<VolumeReport> forget_volume(Ledger& ledger, const Name& subject, const Address& caller,
                                        const std::optional<Address>& called);

}  // namespace spillway
