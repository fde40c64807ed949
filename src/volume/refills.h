#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>

#include "volume/placer.h"
#include "volume/refill.h"

namespace spillway {

// Finds heirs for the seats that need one, and has them fetch their slabs: for a repair all at
// once, since donors share the work and pace it. What it cannot do is left to the Mover.
class Refills {
 public:
  Refills(Context& context, DonorLinks& links, Layout& layout, Sealer& sealer, Placer& placer)
      : context_(context), links_(links), layout_(layout), sealer_(sealer), placer_(placer) {}

  // Whoever looks over the stripes calls the first, and then the second for each action.
  void forget_seats() { seats_.clear(); }
  // True if this sees to the stripe for now, so that its pages should not be moved.
  bool take(Stripe& stripe, const Action& action);

  // Returns whether the stripes should be looked over again.
  bool step(bool look_around);
  void seek_heirs();
  // Whether donors could copy one of its slabs, were there an heir.
  bool can_refill(const Stripe& stripe) const;

 private:
  struct Seat {
    StripeKey stripe;
    unsigned member;
    bool is_repair;
  };

  bool conclude(const Refill& refill);
  void report_crowding(const Stripe& stripe);
  bool is_open(const Seat& seat) const;
  size_t most_refills() const;
  bool fill(const Seat& seat, Planner::Spacing spacing, size_t most_each);
  void end_search(bool has_failed);

  Context& context_;
  DonorLinks& links_;
  Layout& layout_;
  Sealer& sealer_;
  Placer& placer_;

  std::deque<Seat> seats_;  // Repairs first.
  Refill::Shared shared_;
  std::list<std::shared_ptr<Refill>> refills_;  // Those that have been copied come first.
  // Until then the Mover need not wait for this: the last search or fetch has failed.
  Instant failing_until_{};
  bool lacks_heirs_ = false;
  Instant next_search_at_{};
  Instant next_report_at_{};

  PlacementHistory history_;
  std::optional<Survey> survey_;
  bool is_for_repairs_ = false;
};

}  // namespace spillway
