#pragma once

#include <memory>
#include <vector>

#include "volume/erasure_code.h"
#include "volume/layout.h"

namespace spillway {

// Some live rows of one stripe, read from every member so that each copy can be checked. It may be
// destroyed at any time, and may outlive the stripe.
class RowSample {
 public:
  // What is wrong with one member's part of a row.
  struct Flaw {
    enum class Kind : uint8_t { kReadFailed, kBrokenSeal, kWrongParity };

    Kind kind;
    Stripe& stripe;
    Member& member;
    PageNumber page;
  };

  // Asks for up to `most_rows` rows from `cursor` on, where there must be a live page, and moves
  // the cursor past them.
  RowSample(Context& context, const Layout& layout, Stripe& stripe, uint32_t& cursor,
            size_t most_rows);

  // False once every member has answered, or the rest have been given up.
  bool is_awaited() const;
  // Since it was asked for, but no longer than it can be awaited.
  Duration age() const;
  bool has_every_copy() const;
  // It skips the pages that have moved meanwhile, whose old cells may hold anything.
  std::vector<Flaw> find_flaws(Sealer& sealer, ErasureCode& code) const;

 private:
  struct Page {
    PageNumber number;
    uint64_t write_number;
    size_t nth_row;
  };

  struct Replies {
    Buffer copies;  // Member after member.
    MemberMask awaited = 0;
    MemberMask arrived = 0;
    MemberMask erred = 0;
  };

  void ask(Member& member, unsigned index, std::span<const Extent> extents);
  std::byte* copy_in(unsigned member, size_t nth_row) const;
  MemberMask wrong_parity(ErasureCode& code, size_t nth_row, MutableBytes scratch) const;

  Context& context_;
  const Layout& layout_;
  Protection shape_;
  Instant asked_at_;
  std::vector<Page> pages_;
  size_t rows_ = 0;
  std::shared_ptr<Replies> replies_ = std::make_shared<Replies>();
};

}  // namespace spillway
