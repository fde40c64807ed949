#pragma once

#include <optional>

#include "volume/row_sample.h"

namespace spillway {

// Lets members that are only suspected of damage count again, when there is no room to move their
// pages to. Those are mostly torn slabs that have returned to their donors' memory.
//
// It reads every live row of one such stripe from every member. The stripe takes no writes
// meanwhile, so if all rows are right, and no member's standing has changed, the stripe is whole.
// Rows that a stale member lacks are written there, and then read once more.
class StripeChecker {
 public:
  StripeChecker(Context& context, Layout& layout, Sealer& sealer, ErasureCode& code)
      : context_(context), layout_(layout), sealer_(sealer), code_(code) {}

  // A check that has begun goes on whatever the argument says.
  void step(bool may_begin);

 private:
  enum class Stage { kReading, kMending, kReadingAgain };

  struct Check {
    uint32_t stripe_index;
    SlabId first_slab;  // Tells the stripe from a later one with its index.
    Instant began;
    uint32_t cursor = 0;
    uint32_t cursor_before_sample = 0;
    Stage stage = Stage::kReading;
  };

  void begin();
  // Null if it is gone, or anything has happened to its members since the check began.
  Stripe* unchanged_stripe(const Check& check) const;
  // False if the check has failed.
  bool act_on_sample(Stripe& stripe);
  void end();

  Context& context_;
  Layout& layout_;
  Sealer& sealer_;
  ErasureCode& code_;

  std::optional<Check> check_;
  std::optional<RowSample> sample_;
};

}  // namespace spillway
