#pragma once

#include "membership/peer_source.h"
#include "membership/serf_client.h"
#include "os/file.h"
#include "os/scribe.h"

namespace spillway {

// The name of the roll file in an agent's disk directory.
constexpr const char* kSerfRollFile = "serf-peers.json";

struct SerfOptions {
  SerfAccess access;
  // Where the last list is kept, so that an agent can restart while Serf is down.
  Path roll_file;
};

struct RackTag {
  std::string name;
  bool is_from_earlier_boot = false;  // So the host may have been moved since.
};

// This host's `rack` tag, or the last that it had if Serf is down. Blocks briefly.
Result<RackTag> rack_from_serf(const SerfOptions& options);

// Hears this host's `rack` tag whenever Serf has given one.
using RackListener = std::function<void(const std::string& rack)>;

// Keeps `self` advertised in the tags of this host's Serf member, and lists all who are. A
// wildcard in its address stands for the member's own. Blocks briefly for the first list.
std::unique_ptr<PeerSource> follow_serf(EventLoop& loop, Scribe& scribe, const SerfOptions& options,
                                        const Candidate& self, std::function<void()> on_change,
                                        RackListener on_rack);

}  // namespace spillway
