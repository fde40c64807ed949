// How a sample puts right the rows that it has found wrong, or copies them to new slabs.

#include <algorithm>
#include <cstring>

#include "base/bits.h"
#include "volume/row_sample.h"

namespace spillway {

bool RowSample::mend(Stripe& stripe, Sealer& sealer, ErasureCode& code) {
  const MemberMask stale = stripe.members_where(std::mem_fn(&Member::may_be_stale));
  Targets targets;
  for (const unsigned i : SetBits(stale)) {
    targets[i] = &stripe.member(i);
  }
  return write_right_rows(targets, replies_->arrived & ~stale, sealer, code);
}

bool RowSample::copy_to(const Newcomers& newcomers, const Stripe& stripe, Sealer& sealer,
                        ErasureCode& code) {
  Targets targets;
  for (const auto& [i, newcomer] : newcomers) {
    targets[i] = newcomer.get();
  }
  const MemberMask damaged = stripe.members_where(std::mem_fn(&Member::damaged));
  return std::popcount(replies_->arrived) + targets.size() == shape_.width() &&
         write_right_rows(targets, replies_->arrived & ~damaged, sealer, code);
}

bool RowSample::write_right_rows(const Targets& targets, MemberMask trusted, Sealer& sealer,
                                 ErasureCode& code) {
  const size_t page_size = context_.options.page_size;
  std::erase_if(pages_, [this](const Page& page) {
    return !layout_.pages().is_current(page.number, page.write_number);
  });
  std::array<std::vector<Extent>, Protection::kMaxWidth> extents;
  std::array<std::vector<iovec>, Protection::kMaxWidth> data;
  const Buffer row(shape_.width() * page_size);
  for (auto next = pages_.begin(); next != pages_.end();) {
    const Page& first = *next;
    const std::span<const Page> pages(
        next, std::ranges::upper_bound(pages_, first.nth_row, {}, &Page::nth_row));
    next += std::ssize(pages);
    if (!find_right_row(pages, trusted, sealer, code, row.data())) {
      return false;
    }
    const Cell cell = layout_.find(layout_.pages().find(first.number)->place).cell;
    for (const unsigned i : SetBits(differing_from(row.data(), first.nth_row))) {
      std::memcpy(copy_in(i, first.nth_row), row.data() + i * page_size, page_size);
      append_extent(extents[i], layout_.extent_of(cell.row));
      data[i].push_back({copy_in(i, first.nth_row), page_size});
    }
  }
  for (const auto& [i, member] : targets) {
    if (!data[i].empty()) {
      rewrite(*member, i, extents[i], data[i]);
    }
  }
  return true;
}

void RowSample::rewrite(Member& member, unsigned index, std::span<const Extent> extents,
                        std::span<const iovec> data) {
  replies_->awaited |= bit(index);
  replies_->arrived &= ~bit(index);
  member.write(
      extents, data, Handover::kCopy, Precedence::kRepair,
      [&context = context_, index, weak = std::weak_ptr(replies_)](Outcome outcome, Bytes) {
        if (const auto replies = weak.lock()) {
          replies->awaited &= ~bit(index);
          replies->arrived |= outcome == Outcome::kOk ? bit(index) : 0;
          context.wake();
        }
      });
}

// The sources are never rewritten, so the pages can be read wherever the mending stops.
bool RowSample::find_right_row(std::span<const Page> pages, MemberMask trusted, Sealer& sealer,
                               ErasureCode& code, std::byte* row) const {
  for (MemberMask sources = low_bits(shape_.data); sources < bit(shape_.width());
       sources = next_combination(sources)) {
    const bool prefers_the_trusted =
        (sources & trusted) == sources || (sources & trusted) == trusted;
    if ((sources & ~replies_->arrived) == 0 && prefers_the_trusted &&
        rebuild_row(pages, sources, sealer, code, row)) {
      return (differing_from(row, pages.front().nth_row) & trusted) == 0;
    }
  }
  return false;
}

bool RowSample::rebuild_row(std::span<const Page> pages, MemberMask sources, Sealer& sealer,
                            ErasureCode& code, std::byte* row) const {
  const size_t page_size = context_.options.page_size;
  std::array<std::byte*, Protection::kMaxWidth> cells{};
  for (unsigned i = 0; i < shape_.width(); ++i) {
    cells[i] = row + i * page_size;
    std::memcpy(cells[i], copy_in(shape_.is_coded() ? i : *SetBits(sources), pages.front().nth_row),
                page_size);
  }
  if (shape_.is_coded()) {
    for (const unsigned column : SetBits(low_bits(shape_.data) & ~sources)) {
      code.decode(row, sources, column, cells[column]);
    }
    code.encode(cells.data());
  }
  std::array<std::byte, kPageSize> plain;
  return std::ranges::all_of(pages, [&](const Page& page) {
    const PageEntry entry = *layout_.pages().find(page.number);
    return sealer.unseal(page.number, entry.seal, cells[layout_.find(entry.place).cell.column],
                         plain.data());
  });
}

MemberMask RowSample::differing_from(const std::byte* row, size_t nth_row) const {
  const size_t page_size = context_.options.page_size;
  MemberMask differing = low_bits(shape_.width()) & ~replies_->arrived;
  for (const unsigned i : SetBits(replies_->arrived)) {
    differing |= std::memcmp(row + i * page_size, copy_in(i, nth_row), page_size) != 0 ? bit(i) : 0;
  }
  return differing;
}

}  // namespace spillway
