#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "donor/ledger.h"

namespace spillway {

// A donor's calls to other donors: at most one to each, made when it is first needed and shared by
// all stripes. Callbacks come later, from the event loop, and may make new requests.
class PeerLinks {
 public:
  // A peer that has owed an answer and said nothing for this long is taken to be out of reach.
  static constexpr Duration kPatience = 3s;
  // An idle link is pinged this often.
  static constexpr Duration kHeartbeat = 20s;

  // It may reach the peer twice.
  struct Request {
    Header header;
    std::vector<std::byte> body;
    // Called once. The outcome is kUnanswered if the peer is out of reach or too old.
    std::function<void(Outcome, Bytes body)> done;
    size_t payload_size = 0;  // Of the reply.
    // Where that belongs, or nothing to discard it.
    std::function<MutableBytes()> payload_space;
  };

  // `key` is the one in this donor's challenges.
  PeerLinks(const Ledger& ledger, const KeyPair& key);
  ~PeerLinks();

  // Only known peers are called. Requests to any other address fail at once.
  void send(const Address& peer, Request request);
  // The same, but the address may also be on the host that this volume has called from.
  void send_to_host_of(const Tenant& tenant, const Address& agent, Request request);
  // Keeps the link up for a while longer, so that a request will wait for no handshake. If there
  // is none, it makes one if it may call.
  void keep(const Address& peer, bool may_call);

  // Whether the donor that answers at this address has proved that key.
  bool has_key(const Address& peer, const Digest& key) const;
  // Calls `done` once has_key() is up to date. It waits for nothing that the peer has to look up.
  void learn_key(const Address& peer, std::function<void()> done);

  // Ends the links that were made with a secret that is no longer in force.
  void review_secrets();

  // When it last sent anything on this donor's link to it. Long ago if there is none.
  Instant heard_at(const Address& peer) const;
  size_t size() const { return links_.size(); }

 private:
  class Link;

  Link& link_to(const Address& peer, bool is_known = false);

  const Ledger& ledger_;
  const KeyPair& key_;
  std::map<Address, std::unique_ptr<Link>> links_;
  std::map<Address, Instant> failed_at_;  // Of links that keep() should not yet make again.
  Instant logged_at_ = Instant::min();
};

}  // namespace spillway
