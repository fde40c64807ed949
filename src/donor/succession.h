#pragma once

#include <array>
#include <functional>
#include <memory>

#include "donor/peer_links.h"
#include "protocol/peer_messages.h"

namespace spillway {

// What a leaver has heard of the other holders of a stripe. It guides the choice of a source, and
// nothing is dropped on the strength of it.
struct StripeView {
  Charter charter;
  HostIndex own;
  std::array<Fitness, kMaxCharterHosts> fitness{};
  bool is_last_copy_left = false;

  size_t other_holders() const;
};

// Finds a leaver's seat a new holder. It orders a copy from each host of that seat in turn, from
// the one after the leaver, until one has it. It goes on after the leaver has dropped its slab. If
// all refuse it gives up, and leaves the repair to the volume. It must be owned by a shared_ptr.
class Succession : public std::enable_shared_from_this<Succession> {
 public:
  // `silence` is how much of the volume's lease is used up.
  Succession(PeerLinks& links, Clock& clock, std::shared_ptr<StripeView> view, Duration silence,
             std::function<void(HostIndex heir)> on_whole);

  bool has_ended() const { return has_ended_; }

 private:
  void move_to_next_heir();
  HostIndex fittest_but(HostIndex excluded) const;
  void order();
  void hear(Outcome outcome, HostIndex source);

  PeerLinks& links_;
  Clock& clock_;
  std::shared_ptr<StripeView> view_;
  Duration silence_;
  std::function<void(HostIndex)> on_whole_;
  HostIndex heir_;
  HostMask failed_sources_ = 0;
  unsigned orders_ = 0;
  bool has_ended_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
