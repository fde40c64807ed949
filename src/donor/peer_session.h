#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "donor/peers.h"

namespace spillway {

// What a Session serves when its caller is another donor.
//
// Any host that knows the cluster's secret can call. Before it may touch a slab, it must name
// itself as one of the hosts in that slab's charter, and have the key of the donor that answers
// there.
class PeerSession {
 public:
  // `key` is what the caller has proved. The channel must outlive this.
  PeerSession(Ledger& ledger, Peers& peers, KeyTime& key_time, Channel& channel, const Digest& key);

  // Fails if the request is malformed.
  Status serve(const Header& request, Bytes body);
  bool is_busy() const { return held_ || pieces_.is_full(); }
  void on_transmitted() { pieces_.wake(); }
  // True once the caller has been silent for so long that it must be gone.
  bool age(Duration elapsed);

 private:
  struct Held {
    Header request;
    Address sender;
    std::function<void()> work;
  };

  void as_host(const Header& request, const Address& sender, std::function<void()> work);
  void resume();
  void with_slab(const Header& request, const PeerClaim& claim, std::function<void(Slab&)> work);
  void serve_as_holder(const Header& request, Slab& slab, const CharterHost& heir);
  void answer(const Header& request, Slab& slab, const Question& question);
  void fetch(const Header& request, const ParsedFetch& parsed);
  Tenant* tenant_for(const ParsedFetch& parsed);
  void answer_whose(const Header& request, const WhoseQuestion& question);
  void reply(const Header& request, Outcome outcome, Bytes body = {});

  Ledger& ledger_;
  Peers& peers_;
  KeyTime& key_time_;
  Channel& channel_;
  Digest key_;
  std::optional<Address> address_;  // At which that key has been found.
  std::optional<Held> held_;        // Until that is known, or there is time for a signature.
  std::unique_ptr<Timer> resume_timer_;
  PieceServer::Queue pieces_;
  Duration silence_{};
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
};

// Answers a kFetch on a channel that lasts for as long as `alive` does.
Fetch::Done fetch_replier(Channel& channel, const Header& request, std::weak_ptr<void> alive);

}  // namespace spillway
