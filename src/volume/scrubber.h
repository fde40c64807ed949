#pragma once

#include <memory>
#include <vector>

#include "volume/erasure_code.h"
#include "volume/layout.h"

namespace spillway {

// Reads every copy of every page, slowly and over and over, so that damage is found and repaired
// while the other copies are still there. It leaves alone the stripes that are not sound.
class Scrubber {
 public:
  Scrubber(Context& context, Layout& layout, Sealer& sealer, ErasureCode& code)
      : context_(context), layout_(layout), sealer_(sealer), code_(code) {}

  void step();

 private:
  struct Page {
    PageNumber number;
    uint64_t write_number;
    size_t nth_row;
  };

  // Some rows of one stripe, as each member has them.
  struct Sample {
    std::vector<Page> pages;
    size_t rows = 0;
    Buffer copies;  // Member after member.
    MemberMask awaited = 0;
    MemberMask arrived = 0;
    MemberMask erred = 0;
    Instant asked_at;
  };

  Stripe* find_stripe(Instant now);
  void ask(Stripe& stripe);
  std::byte* copy_in(Sample& sample, unsigned member, size_t nth_row) const;
  void check_page(Sample& sample, const Page& page, MutableBytes scratch);
  void check_parity(Sample& sample, Stripe& stripe, size_t nth_row, MutableBytes scratch);

  Context& context_;
  Layout& layout_;
  Sealer& sealer_;
  ErasureCode& code_;

  uint32_t stripe_index_ = 0;
  uint32_t cursor_ = 0;
  Instant next_sample_at_ = Instant::max();  // While the volume is empty.
  Instant next_pass_at_{};
  std::shared_ptr<Sample> sample_;
};

}  // namespace spillway
