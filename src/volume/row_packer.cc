#include "volume/row_packer.h"

#include "base/bits.h"

namespace spillway {
namespace {

// After each pass over the volume, so that a pool that is really full costs little.
constexpr Duration kPackingRest = 50ms;

}  // namespace

void RowPacker::step() {
  const Protection shape = context_.options.protection;
  const size_t most =
      round_down(std::min<size_t>(layout_.room(kAnyTier), kMaxBatchPages), size_t{shape.data});
  if (data_ || !shape.is_coded() || most == 0) {
    return;
  }
  const std::vector<PageNumber> pages =
      context_.now() < rest_until_ ? std::vector<PageNumber>() : find_loose_pages(most);
  if (pages.empty()) {
    return context_.wake_by(rest_until_);
  }
  data_ = context_.take_buffer();
  writing_ = false;
  versions_.clear();
  for (const PageNumber page : pages) {
    versions_.push_back({page, layout_.pages().find(page)->seal.write_number,
                         data_.data() + versions_.size() * context_.options.page_size});
  }
  CHECK(page_ins_.submit(pages, data_.data(), Urgency::kReadAhead, PageIns::Client::kMover, *this));
}

// Row by row. None if they would all come from one row, since moving those frees nothing.
std::vector<PageNumber> RowPacker::find_loose_pages(size_t most) {
  std::vector<PageNumber> pages;
  size_t rows = 0;
  layout_.for_each_stripe([&](const Stripe& stripe) {
    if (stripe.index() < stripe_index_ || pages.size() >= most ||
        stripe.live_pages() + stripe.free_pages() == stripe.capacity() || !stripe.is_sound()) {
      return;
    }
    row_ = std::exchange(stripe_index_, stripe.index()) == stripe.index() ? row_ : 0;
    for (; row_ < stripe.rows(); ++row_) {
      rows += stripe.list_if_partly_filled(row_, pages) ? 1 : 0;
      if (pages.size() >= most) {
        return;  // The next search begins with what is left in this row.
      }
    }
  });
  if (pages.size() < most) {
    stripe_index_ = row_ = 0;
    rest_until_ = context_.now() + kPackingRest;
  }
  pages.resize(rows > 1 ? std::min(pages.size(), most) : 0);
  return pages;
}

void RowPacker::complete(PageMask lost) {
  if (std::exchange(writing_, true)) {
    context_.totals.pages_moved += versions_.size();
    context_.return_buffer(std::exchange(data_, {}));
    return context_.wake();
  }
  size_t index = 0;
  std::erase_if(versions_, [&](const PageOuts::Version&) { return (lost & bit(index++)) != 0; });
  page_outs_.submit_move(versions_, kAnyTier, Precedence::kOrdinary, PageOuts::Errand::kPacking,
                         *this);
}

}  // namespace spillway
