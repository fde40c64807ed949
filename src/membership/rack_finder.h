#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "env/environment.h"
#include "protocol/cluster.h"
#include "volume/options.h"

namespace spillway {

// Learns the racks of peers that are listed without one, as by DNS, by calling each once. It begins
// with the addresses that are most like this host's, since a rack is usually a subnet. So volumes
// know their neighbours within seconds, and 10,000 hosts within an hour.
class RackFinder {
 public:
  // `on_news` is called when add_racks() has more to tell. `secrets` are read anew for each call.
  RackFinder(const Environment& env, Candidate self, const ClusterSecrets& secrets,
             std::function<void()> on_news);
  ~RackFinder();

  // Fills in the racks that it knows, and goes on to ask the others. It forgets all who are not
  // among these, since their addresses may return in other racks.
  void add_racks(std::vector<Candidate>& peers);

 private:
  class Inquiry;

  struct Peer {
    std::string rack;
    Instant ask_at{};  // Never, once it has answered.
  };

  void step();
  void learn(const Address& address, const std::string& escaped_rack);
  Address distance_to(Address address) const;

  Environment env_;
  Candidate self_;
  const ClusterSecrets& secrets_;
  std::map<Address, Peer> peers_;  // By distance_to(), which is its own inverse.
  std::list<Inquiry> inquiries_;
  size_t calls_made_ = 0;
  std::unique_ptr<Timer> step_timer_;
  std::unique_ptr<Timer> news_timer_;
};

}  // namespace spillway
