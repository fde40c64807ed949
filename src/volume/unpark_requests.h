#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "volume/layout.h"

namespace spillway {

// Asks donors to bring parked slabs back into memory, where that alone makes a stripe whole. Unlike
// a repair, this needs no new slab anywhere and sends no page over the network.
//
// It works in rounds. Each asks the donors concerned how much memory they have, and then for a few
// slabs each, of stripes whose donors all have some. Asking twice does no harm, so nothing is
// remembered of a request, and one that is lost or given up is simply made again.
class UnparkRequests {
 public:
  UnparkRequests(Context& context, Layout& layout) : context_(context), layout_(layout) {}

  // `look_around` says that members may have changed. It must be true every so often.
  void step(bool look_around);

  // Whether this stripe will probably be back soon, so that its repair should not begin yet.
  bool is_worth_waiting_for(const Stripe& stripe) const;

 private:
  enum class Phase { kIdle, kAskingForRoom, kAskingForSlabs };

  std::vector<Stripe*> candidates() const;
  void begin_round();
  void ask_for_slabs();
  void ask(DonorLink& link, SlabId slab);

  Context& context_;
  Layout& layout_;

  Phase phase_ = Phase::kIdle;
  Instant round_began_{};
  size_t last_candidates_ = 0;
  std::multiset<Address> unanswered_;
  std::map<Address, uint64_t> room_;
  std::set<SlabId> unreadable_;  // As of the last round. They must not hold up the others.
  std::optional<Instant> wait_until_;
};

}  // namespace spillway
