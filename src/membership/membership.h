#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "membership/dns.h"
#include "membership/serf.h"

namespace spillway {

struct MembershipOptions {
  std::vector<Candidate> peers;
  std::optional<DnsOptions> dns;
  std::optional<SerfOptions> serf;
};

// The list of hosts worth asking for memory: those in the configuration, those behind a DNS name,
// and those in Serf. It says nothing of who is alive, which borrowers find out from their leases.
class Membership {
 public:
  // `self` is this host's donor. Blocks briefly for the first answers. Both callbacks come from
  // the loop, which must outlive this.
  Membership(EventLoop& loop, MembershipOptions options, const Candidate& self,
             std::function<void()> on_change, RackListener on_rack);

  // Takes all but Serf from new options. Never blocks: the old name's peers stand until a new
  // name has answered.
  void reconfigure(MembershipOptions options);

  std::vector<Candidate> candidates() const;
  bool follows_dns() const { return dns_ != nullptr; }
  // Whether DNS or Serf fails to answer, so that the list may be out of date.
  bool is_stale() const;

 private:
  EventLoop& loop_;
  std::function<void()> on_change_;
  MembershipOptions options_;
  Scribe scribe_;  // Of the last answers.
  std::unique_ptr<PeerSource> dns_;
  std::unique_ptr<PeerSource> serf_;
};

}  // namespace spillway
