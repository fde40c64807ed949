#pragma once

#include <optional>

#include "volume/row_sample.h"

namespace spillway {

// Lets members that are only suspected of damage count again, when there is no room to move their
// pages to. Those are mostly torn slabs that have returned to their donors' memory, and slabs on
// a local disk that has refused a write.
//
// It reads every live row of one such stripe from every member. The stripe takes no writes
// meanwhile, so if all rows are right, and no member's standing has changed, the stripe is whole.
// A copy that is wrong beside one that is right is released, which makes the room to fetch another.
class StripeChecker {
 public:
  StripeChecker(Context& context, Layout& layout, Sealer& sealer, ErasureCode& code)
      : context_(context), layout_(layout), sealer_(sealer), code_(code) {}

  // A check that has begun goes on whatever the argument says.
  void step(bool may_begin);

 private:
  struct Check {
    StripeKey stripe;
    unsigned times_frozen;
    Instant began;
    uint32_t cursor = 0;
    MemberMask wrong = 0;
  };

  void begin();
  // Null if it is gone, or anything has happened to its members since the check began.
  Stripe* unchanged_stripe(const Check& check) const;
  // False if the check has failed.
  bool take_sample(const Stripe& stripe);
  void end();

  Context& context_;
  Layout& layout_;
  Sealer& sealer_;
  ErasureCode& code_;

  std::optional<Check> check_;
  std::optional<RowSample> sample_;
};

}  // namespace spillway
