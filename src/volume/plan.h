#pragma once

#include <optional>
#include <vector>

#include "volume/stripe.h"
#include "volume/survey.h"

namespace spillway {

struct Plan {
  Protection shape;
  Grade grade;
  std::vector<Offer*> donors;  // One fewer than the shape's width if local disk is the last member.

  bool needs_disk() const { return donors.size() < shape.width(); }
  bool has_slow_donor() const;
  bool has_neighbour() const;
  bool is_being_leased() const;
  // Of its donors' smallest slab, or `own` if that is less.
  uint64_t usable_size(uint64_t own) const;
  // How many candidates to have asked before accepting this plan.
  size_t sample_worth_asking() const;
};

// The policy of placement: which of the donors that have room make the best stripe.
class Planner {
 public:
  // `racks` is how many the cluster has, and `max_bytes` what the volume may still borrow.
  Planner(std::vector<Offer*> offers, const PlacementHistory& history, Protection shape,
          size_t racks, uint64_t max_bytes, bool replacing);

  // The protection that was asked for, spread as evenly as the cluster's racks and zones allow.
  std::optional<Plan> ideal() const;
  // The best that is left. It keeps the pages safe from the loss of a rack or a zone, with the
  // disk's help, unless the cluster has too few of them.
  Plan makeshift() const;

 private:
  // How many donors are wanted for a stripe, and how far apart.
  struct Spread {
    Protection shape;
    size_t count;
    size_t per_rack;
    Racks::Outside outside = Racks::Outside::kKnown;
  };

  std::optional<Plan> on_donors_alone() const;
  std::vector<Offer*> pick(std::vector<Offer*> among, Spread spread) const;
  std::vector<Offer*> pick_in_order(const std::vector<Offer*>& among, Spread spread) const;
  std::vector<Offer*> pick_of_one_size(Spread spread) const;
  std::vector<Offer*> pick_of_any_size(Spread spread) const;
  size_t fair_share(Protection shape) const { return (shape.width() + racks_ - 1) / racks_; }

  std::vector<Offer*> offers_;  // Best first.
  Protection shape_;
  size_t racks_;
  uint64_t max_bytes_;
  bool replacing_;  // The stripe is for a repair or a drain.
};

}  // namespace spillway
