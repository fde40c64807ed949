#pragma once

#include <optional>

#include "volume/row_sample.h"

namespace spillway {

// Reads every copy of every page, slowly and over and over, so that damage is found and repaired
// while the other copies are still there. It leaves alone the stripes that are not sound.
// Once local disk has failed a request, it tries the other slabs there without delay. The rows in
// which a repair has found two members to differ come next, at a small part of the repair's rate.
class Scrubber {
 public:
  Scrubber(Context& context, Layout& layout, Sealer& sealer, ErasureCode& code)
      : context_(context), layout_(layout), sealer_(sealer), code_(code) {}

  void step();

 private:
  bool sample_local_disk();
  bool sample_disputed_rows();
  Stripe* find_stripe(Instant now);
  void act_on(const RowSample::Flaw& flaw);

  Context& context_;
  Layout& layout_;
  Sealer& sealer_;
  ErasureCode& code_;

  uint32_t stripe_index_ = 0;
  uint32_t cursor_ = 0;
  std::optional<StripeKey> disputed_stripe_;
  Doubts disputed_;  // In that stripe.
  uint32_t disputed_cursor_ = 0;
  Instant next_dispute_at_{};
  Instant next_sample_at_ = Instant::max();  // While the volume is empty.
  Instant next_pass_at_{};
  std::optional<RowSample> sample_;
};

}  // namespace spillway
