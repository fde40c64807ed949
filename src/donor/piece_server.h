#pragma once

#include <array>
#include <deque>
#include <list>
#include <memory>

#include "donor/ledger.h"
#include "protocol/channel.h"
#include "protocol/peer_messages.h"

namespace spillway {

// A donor's part as the source or witness of copies. It serves one piece for each turn of the event
// loop, so that page-ins get in between. The most urgent go first, and heirs take turns.
class PieceServer {
 public:
  // The requests of one peer. The channel must outlive it.
  class Queue {
   public:
    Queue(PieceServer& server, Channel& channel);
    ~Queue();

    // For a kPull or a kVouch, from a sender that is who it claims to be.
    void add(const Header& header, const PieceRequest& request);
    bool is_full() const;
    // Call it when the channel may have fewer unsent bytes.
    void wake();

   private:
    friend class PieceServer;

    struct Piece {
      Header header;
      PieceRequest request;
    };
    // One for each Need, and then one for the pulls that keep to the rate.
    static constexpr size_t kLanes = 4;

    bool can_serve(size_t lane) const;
    void serve(const Piece& piece);
    void answer(const Piece& piece, Outcome outcome, CopyState state = {}, Bytes bytes = {});

    PieceServer& server_;
    Channel& channel_;
    std::array<std::deque<Piece>, kLanes> lanes_;
    size_t size_ = 0;
    size_t disk_reads_ = 0;
    std::shared_ptr<void> alive_ = std::make_shared<bool>();
  };

  explicit PieceServer(Ledger& ledger);

 private:
  void serve_next();

  Ledger& ledger_;
  Clock& clock_;
  std::list<Queue*> waiting_;  // Those that are not empty, the longest unserved first.
  Instant paced_until_{};
  std::unique_ptr<Timer> timer_;
};

// For a kBeginCopy, whether the slab is to be the source or the witness.
CopyState begin_copy(Ledger& ledger, Slab& slab);
// What a witness and an heir compare.
PayloadTagger::Tag checksum_of(const Digest& key, Extent piece, Bytes bytes);

}  // namespace spillway
