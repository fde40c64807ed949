#pragma once

#include "donor/fetcher.h"
#include "donor/leaver.h"
#include "donor/peer_links.h"
#include "donor/piece_server.h"

namespace spillway {

// The parts of a donor that deal with other donors.
struct Peers {
  Peers(Ledger& ledger, WritePolicy& policy, const KeyPair& key)
      : writes(policy),
        links(ledger, key),
        pieces(ledger),
        fetcher(ledger, writes, links),
        leaver(ledger, links) {}

  WritePolicy& writes;
  PeerLinks links;
  PieceServer pieces;
  Fetcher fetcher;
  Leaver leaver;
};

// Checking or making a signature takes as long as a handshake, and shares its allowance.
class KeyTime {
 public:
  // Whether such work is due no pause yet.
  virtual bool has_time_for_keys() const = 0;
  virtual void note_handshake(Duration time_taken) = 0;

 protected:
  ~KeyTime() = default;
};

}  // namespace spillway
