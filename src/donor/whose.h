#pragma once

#include "donor/peer_links.h"

namespace spillway {

// Call it once a second for a volume whose lease has run out. Ever more seldom, it asks the agent
// that the volume's charters name what has become of it, and obeys a release that it has signed.
void ask_whose(Ledger& ledger, PeerLinks& links, Tenant& tenant);

}  // namespace spillway
