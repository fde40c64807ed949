#pragma once

// A donor's part in `spillway forget`. Each `subject` is a Name::of_volume().

#include <vector>

#include "donor/ledger.h"

namespace spillway {

// Those that hold slabs here or are connected, as many as fit in a reply. The silent come last.
std::vector<VolumeReport> list_volumes_of_host(const Ledger& ledger, const Name& subject);

// Deletes the volume's slabs, and returns what it deleted. That is nothing unless its lease has run
// out. While other volumes of its host are talking, only a caller on that host is obeyed.
std::vector<VolumeReport> forget_volume(Ledger& ledger, const Name& subject, const Address& caller);

}  // namespace spillway
