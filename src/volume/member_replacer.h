#pragma once

#include <optional>

#include "volume/row_sample.h"

namespace spillway {

// Gives some members of a stripe new slabs, where the Mover would need room for a whole stripe. No
// page changes its cell or its seal.
//
// The stripe takes no writes while each live row is read from the members that stay, checked, and
// written to the new slabs. Only then does its record name those, and are the old ones released.
class MemberReplacer {
 public:
  MemberReplacer(Context& context, Layout& layout, Sealer& sealer, ErasureCode& code)
      : context_(context), layout_(layout), sealer_(sealer), code_(code) {}

  bool is_busy() const { return !newcomers_.empty(); }
  // It must not be busy.
  void begin(Stripe& stripe, Newcomers newcomers);
  void step();

 private:
  // False once it has ended, well or not.
  bool advance(Stripe& stripe);
  bool are_newcomers_sound() const;

  Context& context_;
  Layout& layout_;
  Sealer& sealer_;
  ErasureCode& code_;

  Newcomers newcomers_;
  uint32_t cursor_ = 0;
  Instant next_sample_at_{};
  std::optional<RowSample> sample_;
  bool is_writing_ = false;
};

}  // namespace spillway
