#include "volume/row_sample.h"

#include <algorithm>
#include <cstring>

#include "base/bits.h"

namespace spillway {
namespace {

// A slab on local disk that is freed meanwhile never answers.
constexpr Duration kSamplePatience = 30s;

}  // namespace

RowSample::RowSample(Context& context, const Layout& layout, Stripe& stripe, uint32_t& cursor,
                     size_t most_rows)
    : context_(context), layout_(layout), shape_(stripe.shape()), asked_at_(context.now()) {
  std::vector<Extent> extents;
  std::optional<uint32_t> last_row;
  for (uint32_t next = cursor; const auto page = stripe.next_live(next); cursor = next) {
    const PageEntry entry = *layout.pages().find(*page);
    if (const uint32_t row = layout.find(entry.place).cell.row; row != last_row) {
      if (rows_ == most_rows) {
        break;
      }
      append_extent(extents, layout.extent_of(row));
      last_row = row;
      ++rows_;
    }
    pages_.push_back({*page, entry.seal.write_number, rows_ - 1});
  }
  replies_->copies = Buffer(shape_.width() * total_size(extents));
  replies_->awaited = stripe.members_where(std::mem_fn(&Member::can_ask));
  for (const unsigned i : SetBits(replies_->awaited)) {
    ask(stripe.member(i), i, extents);
  }
}

void RowSample::ask(Member& member, unsigned index, std::span<const Extent> extents) {
  const auto done = [this, index, weak = std::weak_ptr(replies_)](Outcome outcome, Bytes data) {
    if (weak.expired()) {
      return;
    }
    replies_->awaited &= ~bit(index);
    if (outcome == Outcome::kOk) {
      std::ranges::copy(data.first(rows_ * context_.options.page_size), copy_in(index, 0));
      replies_->arrived |= bit(index);
    } else if (outcome != Outcome::kUnanswered && outcome != Outcome::kGarbled) {
      replies_->erred |= bit(index);
    }
    context_.wake();
  };
  member.read(extents, Urgency::kReadAhead, Tagging::kTagged, done);
}

bool RowSample::is_awaited() const {
  return replies_->awaited != 0 && age() < kSamplePatience;
}

Duration RowSample::age() const {
  return std::min(context_.now() - asked_at_, kSamplePatience);
}

bool RowSample::has_every_copy() const {
  return replies_->arrived == low_bits(shape_.width());
}

std::byte* RowSample::copy_in(unsigned member, size_t nth_row) const {
  return replies_->copies.data() + (member * rows_ + nth_row) * context_.options.page_size;
}

std::vector<RowSample::Flaw> RowSample::find_flaws(Sealer& sealer, ErasureCode& code) const {
  std::vector<Flaw> flaws;
  Buffer scratch(shape_.width() * context_.options.page_size);
  for (const Page& page : pages_) {
    if (!layout_.pages().is_current(page.number, page.write_number)) {
      continue;
    }
    const PageEntry entry = *layout_.pages().find(page.number);
    const Layout::Location at = layout_.find(entry.place);
    const auto note = [&](Flaw::Kind kind, MemberMask members) {
      for (const unsigned i : SetBits(members)) {
        flaws.push_back({kind, at.stripe, at.stripe.member(i), page.number});
      }
    };
    note(Flaw::Kind::kReadFailed, replies_->erred);
    for (const unsigned i : SetBits(replies_->arrived & at.stripe.holders_of(at.cell.column))) {
      if (!sealer.unseal(page.number, entry.seal, copy_in(i, page.nth_row), scratch.data())) {
        note(Flaw::Kind::kBrokenSeal, bit(i));
      }
    }
    const bool ends_row = &page == &pages_.back() || (&page + 1)->nth_row != page.nth_row;
    if (ends_row && shape_.is_coded() && has_every_copy()) {
      note(Flaw::Kind::kWrongParity, wrong_parity(code, page.nth_row, scratch.bytes()));
    }
  }
  return flaws;
}

MemberMask RowSample::wrong_parity(ErasureCode& code, size_t nth_row, MutableBytes scratch) const {
  const size_t page_size = context_.options.page_size;
  std::array<std::byte*, Protection::kMaxWidth> row{};
  for (unsigned i = 0; i < shape_.width(); ++i) {
    row[i] = i < shape_.data ? copy_in(i, nth_row) : &scratch[i * page_size];
  }
  code.encode(row.data());
  MemberMask wrong = 0;
  for (unsigned i = shape_.data; i < shape_.width(); ++i) {
    wrong |= std::memcmp(row[i], copy_in(i, nth_row), page_size) != 0 ? bit(i) : 0;
  }
  return wrong;
}

}  // namespace spillway
