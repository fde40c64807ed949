#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "membership/dns.h"
#include "os/event_loop.h"
#include "volume/volume.h"

namespace spillway {

struct MembershipOptions {
  std::vector<Candidate> peers;
  std::optional<DnsName> dns;
  Duration dns_interval = 30s;
};

// The list of hosts worth asking for memory: those in the configuration, and those behind a DNS
// name. It says nothing of who is alive, which borrowers find out from their leases.
class Membership {
 public:
  // Blocks for the first look-up. `on_change` comes from the loop, which must outlive this.
  Membership(EventLoop& loop, MembershipOptions options, std::function<void()> on_change);

  std::vector<Candidate> candidates() const;

 private:
  void keep_resolving(const std::stop_token& stop, EventLoop& loop);
  // Returns whether the list changed.
  bool accept(Result<std::vector<Address>> answer);

  const MembershipOptions options_;
  std::function<void()> on_change_;
  std::vector<Address> resolved_;
  bool failing_ = false;
  std::jthread resolver_;  // Because a look-up blocks.
};

}  // namespace spillway
