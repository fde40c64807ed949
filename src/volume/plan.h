#pragma once

#include <optional>
#include <vector>

#include "volume/stripe.h"
#include "volume/survey.h"

namespace spillway {

struct Plan {
  Protection shape;
  Tier tier;
  std::vector<Offer*> donors;  // One fewer than the shape's width if local disk is the last member.

  bool needs_disk() const { return donors.size() < shape.width(); }
  bool has_slow_donor() const;
  bool has_neighbour() const;
  bool is_being_leased() const;
  // How many candidates to have asked before accepting this plan.
  size_t sample_worth_asking() const;
};

// The policy of placement: which of the donors that have room make the best stripe.
class Planner {
 public:
  // `max_slabs` is what the volume may still borrow.
  Planner(const Survey& survey, const PlacementHistory& history, const Racks& racks,
          size_t max_slabs);

  // The protection that was asked for, spread as evenly as the cluster's racks and zones allow.
  std::optional<Plan> ideal() const;
  // The best that is left. It keeps the pages safe from the loss of a rack or a zone, with the
  // disk's help, unless the cluster has too few of them.
  // Copies in place of a code can leave each donor its last slab, to be coded again in.
  Plan makeshift(bool leaves_last_slabs) const;

  enum class Spacing : uint8_t {
    kBest,       // As the memory tier needs.
    kTolerable,  // As in a makeshift stripe.
  };
  // The best donor to fetch a slab for that seat, of those that have taken fewer than `most_each`.
  // Null if there is none.
  Offer* heir_for(const Stripe& stripe, unsigned seat, Spacing spacing, size_t most_each) const;

 private:
  // How many donors are wanted for a stripe, and how far apart.
  struct Spread {
    Protection shape;
    size_t count;
    size_t per_rack;
    Racks::Outside outside = Racks::Outside::kKnown;
    bool leaves_last_slabs = false;
  };

  Plan plan_of(Protection shape, std::vector<Offer*> donors) const;
  std::vector<Offer*> pick(Spread spread) const;
  std::vector<Offer*> pick_in_order(const std::vector<Offer*>& among, Spread spread) const;
  size_t fair_share(Protection shape) const { return (shape.width() - 1) / rack_count_ + 1; }

  std::vector<Offer*> offers_;  // Best first.
  const Racks& racks_;
  Protection shape_;
  size_t rack_count_;
  size_t max_slabs_;
};

}  // namespace spillway
