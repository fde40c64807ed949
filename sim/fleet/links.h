#pragma once

#include <vector>

#include "sim/cluster/cluster.h"

namespace spillway::sim {

// The fleet's network: 25 Gbit/s a host, and racks oversubscribed four to one. Pages queue for each
// link on their way, first come first served, at their real size. Other messages are only counted:
// they are small, and would be interleaved with the pages of other connections.
class Links {
 public:
  struct Traffic {
    uint64_t control_bytes = 0;  // Handshakes, and frames that are neither reads nor writes.
    uint64_t control_messages = 0;
    uint64_t page_bytes = 0;    // Scaled down.
    uint64_t uplink_bytes = 0;  // Those of them that left the rack.
  };

  Links(Cluster& cluster, size_t racks);

  // What each host has sent since the last call.
  std::vector<Traffic> take_traffic();
  // What all racks together can send to the others, in real bytes a second.
  double uplink_rate() const { return rack_rate_ * static_cast<double>(racks_.size()); }

 private:
  struct Link {
    Instant out_free_at{};
    Instant in_free_at{};
  };

  Duration carry(const Host& from, const Host& to, Bytes bytes);

  Cluster& cluster_;
  double rack_rate_;
  std::vector<Link> hosts_;
  std::vector<Link> racks_;
  std::vector<Traffic> traffic_;
};

}  // namespace spillway::sim
