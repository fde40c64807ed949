#include "volume/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bits.h"
#include "volume/page_ins.h"

namespace spillway {
namespace {

// Most pages are gone again before it would pay to check them.
constexpr Duration kFirstSampleAfter = 1min;
constexpr size_t kRowsPerSample = 16;
// The gap between samples shrinks, within these bounds, so that a pass takes no longer.
constexpr Duration kLongestPass = 24h;
constexpr Duration kLongestSampleGap = 500ms;
constexpr Duration kShortestSampleGap = 2ms;
// However many volumes share a slow link or disk, they leave most of it to other work.
constexpr int kRestMultiple = 50;  // Of the time that the last sample took.
constexpr Duration kShortestPass = 10min;
// A slab on local disk that is freed meanwhile never answers.
constexpr Duration kSamplePatience = 30s;

}  // namespace

void Scrubber::step() {
  const Instant now = context_.now();
  if (sample_ && sample_->awaited != 0 && now < sample_->asked_at + kSamplePatience) {
    return;
  }
  if (const std::shared_ptr<Sample> sample = std::exchange(sample_, nullptr)) {
    const Duration took = std::min(now - sample->asked_at, kSamplePatience);
    next_sample_at_ = std::max(next_sample_at_, now + kRestMultiple * took);
    Buffer scratch(context_.options.protection.width() * context_.options.page_size);
    for (const Page& page : sample->pages) {
      check_page(*sample, page, scratch.bytes());
    }
  }
  if (layout_.empty()) {
    next_sample_at_ = Instant::max();
    return;
  }
  if (next_sample_at_ == Instant::max()) {
    next_sample_at_ = now + kFirstSampleAfter;
  }
  if (now >= next_sample_at_) {
    const auto samples = static_cast<int64_t>(layout_.pages().size() / kRowsPerSample + 1);
    next_sample_at_ =
        now + std::clamp(kLongestPass / samples, kShortestSampleGap, kLongestSampleGap);
    if (Stripe* const stripe = find_stripe(now)) {
      ask(*stripe);
    }
  }
  context_.wake_by(next_sample_at_);
}

// The one at the cursor if it has pages left, or else the next, going round.
Stripe* Scrubber::find_stripe(Instant now) {
  Stripe* first = nullptr;
  Stripe* next = nullptr;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (next != nullptr || stripe.live_pages() == 0 || !stripe.is_sound()) {
      return;
    }
    first = first != nullptr ? first : &stripe;
    uint32_t cursor = cursor_;
    if (stripe.index() > stripe_index_ ||
        (stripe.index() == stripe_index_ && stripe.next_live(cursor))) {
      next = &stripe;
    }
  });
  if (next == nullptr && now < next_pass_at_) {
    return nullptr;
  }
  if (next == nullptr || next_pass_at_ == Instant{}) {
    next_pass_at_ = now + kShortestPass;
  }
  Stripe* const found = next != nullptr ? next : first;
  if (found != nullptr && (next == nullptr || next->index() != stripe_index_)) {
    stripe_index_ = found->index();
    cursor_ = 0;
  }
  return found;
}

void Scrubber::ask(Stripe& stripe) {
  sample_ = std::make_shared<Sample>();
  Sample& sample = *sample_;
  std::vector<Extent> extents;
  std::optional<uint32_t> last_row;
  for (uint32_t cursor = cursor_; const auto page = stripe.next_live(cursor); cursor_ = cursor) {
    const PageEntry entry = *layout_.pages().find(*page);
    if (const uint32_t row = layout_.find(entry.place).cell.row; row != last_row) {
      if (sample.rows == kRowsPerSample) {
        break;
      }
      append_extent(extents, layout_.extent_of(row));
      last_row = row;
      ++sample.rows;
    }
    sample.pages.push_back({*page, entry.seal.write_number, sample.rows - 1});
  }
  sample.copies = Buffer(stripe.shape().width() * total_size(extents));
  sample.asked_at = context_.now();
  sample.awaited = stripe.members_where(std::mem_fn(&Member::can_ask));
  for (const unsigned i : SetBits(sample.awaited)) {
    const auto done = [this, i, weak = std::weak_ptr(sample_)](Outcome outcome, Bytes data) {
      if (const std::shared_ptr<Sample> asked = weak.lock()) {
        asked->awaited &= ~bit(i);
        if (outcome == Outcome::kOk) {
          std::ranges::copy(data.first(asked->rows * context_.options.page_size),
                            copy_in(*asked, i, 0));
          asked->arrived |= bit(i);
        } else if (outcome != Outcome::kUnanswered && outcome != Outcome::kGarbled) {
          asked->erred |= bit(i);
        }
        context_.wake();
      }
    };
    stripe.member(i).read(extents, Urgency::kReadAhead, done);
  }
}

std::byte* Scrubber::copy_in(Sample& sample, unsigned member, size_t nth_row) const {
  return sample.copies.data() + (member * sample.rows + nth_row) * context_.options.page_size;
}

// If the page has moved meanwhile, its old cell may hold anything, and nobody is to blame.
void Scrubber::check_page(Sample& sample, const Page& page, MutableBytes scratch) {
  if (!layout_.pages().is_current(page.number, page.write_number)) {
    return;
  }
  const PageEntry entry = *layout_.pages().find(page.number);
  const auto [stripe, cell] = layout_.find(entry.place);
  for (const unsigned i : SetBits(sample.erred)) {
    blame(context_, stripe.member(i), page.number);
  }
  for (const unsigned i : SetBits(sample.arrived & stripe.holders_of(cell.column))) {
    if (!stripe.member(i).damaged &&
        !sealer_.unseal(page.number, entry.seal, copy_in(sample, i, page.nth_row),
                        scratch.data())) {
      ++context_.totals.pages_damaged;
      blame(context_, stripe.member(i), page.number);
    }
  }
  const bool ends_row = &page == &sample.pages.back() || (&page + 1)->nth_row != page.nth_row;
  if (ends_row && stripe.shape().is_coded() && sample.arrived == low_bits(stripe.shape().width())) {
    check_parity(sample, stripe, page.nth_row, scratch);
  }
}

// Only live pages have seals, so it is not known whose fault a mismatch is. The stripe is moved.
void Scrubber::check_parity(Sample& sample, Stripe& stripe, size_t nth_row, MutableBytes scratch) {
  const size_t page_size = context_.options.page_size;
  const Protection shape = stripe.shape();
  std::array<std::byte*, Protection::kMaxWidth> row{};
  for (unsigned i = 0; i < shape.width(); ++i) {
    row[i] = i < shape.data ? copy_in(sample, i, nth_row) : &scratch[i * page_size];
  }
  code_.encode(row.data());
  for (unsigned i = shape.data; i < shape.width() && !stripe.is_degraded(); ++i) {
    if (std::memcmp(row[i], copy_in(sample, i, nth_row), page_size) != 0) {
      spdlog::warn("{}: some pages do not match their parity; moving them. A donor is faulty",
                   context_.options.name);
      ++context_.totals.pages_damaged;
      stripe.member(i).damaged = true;
      context_.note_change();
    }
  }
}

}  // namespace spillway
