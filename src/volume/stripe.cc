#include "volume/stripe.h"

#include <algorithm>

#include "base/bits.h"
#include "volume/donor_link.h"

namespace spillway {
namespace {

// How far past the last write to look for a run of free rows, in lengths of that run.
constexpr uint32_t kRunSearch = 8;

// The borrower's own disk is lost only with the borrower.
bool could_be_lost_at_once(const Stripe& stripe, const auto& fail_together) {
  return stripe.members_where([&](const Member& member) {
    const DonorLink* link = member.link();
    return link != nullptr && !stripe.is_enough(stripe.members_where([&](const Member& other) {
      return other.link() == nullptr || !fail_together(*link, *other.link());
    }));
  }) != 0;
}

bool takes_writes(const Member& member) {
  return member.standing == Standing::kLent && !member.damaged && member.reach() < Reach::kStalled;
}

Health health_of(const Member& member) {
  if (!member.is_lost() && !member.damaged && member.standing <= Standing::kLeaving &&
      member.link() != nullptr && member.link()->may_be_restarting()) {
    return Health::kRestarting;
  }
  if (member.is_gone()) {
    return Health::kGone;
  }
  if (member.answer != RecallAnswer::kNone) {
    return Health::kRecalled;
  }
  if (member.reach() >= Reach::kSilent) {
    return Health::kSilent;
  }
  if (member.damaged) {
    return Health::kDamaged;
  }
  if (member.standing >= Standing::kRecalled) {
    return Health::kParked;
  }
  return member.standing == Standing::kLeaving ? Health::kLeaving : Health::kSound;
}

}  // namespace

Stripe::Stripe(StripeRecord record, Members members)
    : record_(std::move(record)),
      index_(record_.description().index),
      shape_(record_.description().shape),
      members_(std::move(members)),
      rows_(record_.description().rows),
      taken_(rows_),
      free_rows_(rows_) {
  CHECK(members_.size() == shape_.width());
  for (const unsigned i : SetBits(record_.damaged_members() & low_bits(members_.size()))) {
    members_[i]->damaged = members_[i]->may_be_stale = true;
  }
  for (const unsigned i : SetBits(record_.missing_members() & low_bits(members_.size()))) {
    members_[i]->was_missing = true;
  }
  for_each_page([this](Cell cell, PageNumber) {
    free_rows_ -= taken_[cell.row] ? 0 : 1;
    taken_[cell.row] = true;
    ++live_pages_;
    rows_ever_taken_ = next_row_ = std::max(next_row_, cell.row + 1);
  });
}

void Stripe::swap_member(unsigned seat, std::unique_ptr<Member>& heir, StripeRecord& record) {
  std::swap(members_[seat], heir);
  std::swap(record_, record);
}

Sites Stripe::sites() const {
  Sites sites;
  for (const auto& member : members_) {
    sites.push_back(member->link() != nullptr ? &member->link()->site() : nullptr);
  }
  return sites;
}

std::vector<Holder> Stripe::holders(const Racks& racks) const {
  const Sites where = tier == Tier::kSaved || exposed ? sites() : Sites();
  std::vector<Holder> holders;
  for (unsigned i = 0; i < members_.size(); ++i) {
    holders.push_back(
        {health_of(*members_[i]), members_[i]->can_ask(),
         !where.empty() && where[i] != nullptr && is_crowded(i, shape_, where, racks)});
  }
  return holders;
}

void Stripe::record_damage() {
  const auto is_missing = [](const Member& one) {
    return one.was_missing || (one.link() != nullptr && one.standing == Standing::kGone);
  };
  record_.set_bad_members(members_where(std::mem_fn(&Member::damaged)), members_where(is_missing));
}

MemberMask Stripe::holders_of(uint32_t column) const {
  return shape_.is_coded() ? bit(column) : low_bits(members_.size());
}

MemberMask Stripe::holders_of_live_pages() const {
  MemberMask holders = 0;
  for_each_page([&](Cell cell, PageNumber) { holders |= bit(cell.column); });
  return holders;
}

MemberMask Stripe::members_in(const std::string& rack) const {
  return members_where(
      [&](const Member& one) { return one.link() != nullptr && one.link()->site().rack == rack; });
}

MemberMask Stripe::members_that_share_a_rack() const {
  return members_where([this](const Member& one) {
    return one.link() != nullptr && std::popcount(members_in(one.link()->site().rack)) > 1;
  });
}

// Reads stay within the rack if they can. Only a donor that gets many reads stays awake, so
// otherwise they go to the one that holds most. Ties go to the first member, which placement keeps
// on the same donor from stripe to stripe.
unsigned Stripe::best_to_read(MemberMask among) const {
  const auto cost = [this](unsigned i) {
    const Member& member = *members_[i];
    const DonorLink* link = member.link();
    const auto slabs = static_cast<int64_t>(link != nullptr ? link->slab_count() : 0);
    return std::tuple(member.reach(), member.damaged || (link != nullptr && link->is_distrusted()),
                      link == nullptr || member.standing == Standing::kParked,
                      link == nullptr || !link->is_neighbour(), -slabs, i);
  };
  unsigned best = *SetBits(among);
  for (const unsigned i : SetBits(among & ~bit(best))) {
    best = cost(i) < cost(best) ? i : best;
  }
  return best;
}

bool Stripe::is_sound() const {
  return !exposed && members_where(std::not_fn(takes_writes)) == 0;
}

bool Stripe::is_sealed() const {
  return members_where(std::mem_fn(&Member::is_sealed)) != 0;
}

bool Stripe::has_slow_donor() const {
  return members_where([](Member& one) { return one.link() && one.link()->is_slow(); }) != 0;
}

bool Stripe::awaits_stalled_disk() const {
  return needs_a_disk_that(&DonorLink::has_stalled_disk);
}

bool Stripe::awaits_crawling_disk() const {
  return needs_a_disk_that(&DonorLink::has_crawling_disk);
}

bool Stripe::needs_a_disk_that(bool (DonorLink::*is_late)() const) const {
  const MemberMask late = members_where([is_late](const Member& one) {
    return one.standing >= Standing::kParked && !one.is_gone() && (one.link()->*is_late)();
  });
  const auto answers = [](const Member& one) {
    return !one.is_gone() && one.reach() < Reach::kSilent;
  };
  return late != 0 && !is_enough(members_where(answers) & ~late);
}

bool Stripe::is_degraded() const {
  return exposed || std::ranges::any_of(members_, &Member::is_impaired);
}

int64_t Stripe::margin() const {
  return int64_t{shape_.spare} - std::popcount(members_where(std::mem_fn(&Member::is_impaired)));
}

bool Stripe::is_confirmed_whole(Instant time) const {
  return !is_degraded() && std::ranges::all_of(members_, [time](const auto& member) {
    return member->link() == nullptr || member->link()->is_confirmed(time);
  });
}

bool Stripe::depends_on_one_rack() const {
  return could_be_lost_at_once(*this, [](const DonorLink& one, const DonorLink& other) {
    return one.site().rack == other.site().rack;
  });
}

bool Stripe::has_all_spares_in_one_rack() const {
  const auto fills_its_rack = [this](const Member& member) {
    return member.link() != nullptr &&
           std::cmp_greater_equal(std::popcount(members_in(member.link()->site().rack)),
                                  shape_.spare);
  };
  return shape_.spare > 1 && tier >= Tier::kSaved && members_where(fills_its_rack) != 0;
}

bool Stripe::depends_on_one_zone() const {
  return could_be_lost_at_once(*this, [this](const DonorLink& one, const DonorLink& other) {
    return one.shares_a_zone_with(other, shape_, Racks::Outside::kKnown);
  });
}

bool Stripe::is_enough(MemberMask members) const {
  return static_cast<unsigned>(std::popcount(members)) >= shape_.data;
}

bool Stripe::list_if_partly_filled(uint32_t row, std::vector<PageNumber>& pages) const {
  const size_t before = pages.size();
  for (uint32_t column = 0; column < shape_.data; ++column) {
    if (const size_t at = position_of({column, row}); record_.is_live(at)) {
      pages.push_back(record_.cells()[at].page);
    }
  }
  if (pages.size() == before + shape_.data) {
    pages.resize(before);
  }
  return pages.size() > before;
}

std::vector<uint32_t> Stripe::take_rows(uint32_t count) {
  std::vector<uint32_t> rows(std::min(count, free_rows_));
  next_row_ = find_run(rows.size()).value_or(next_row_);
  for (uint32_t& row : rows) {
    while (next_row_ == rows_ || taken_[next_row_]) {
      next_row_ = next_row_ == rows_ ? 0 : next_row_ + 1;
    }
    taken_[next_row_] = true;
    row = next_row_++;
  }
  free_rows_ -= rows.size();
  unsettled_rows_ += rows.size();
  rows_ever_taken_ += rows.size();
  return rows;
}

std::optional<uint32_t> Stripe::find_run(uint32_t count) const {
  const uint32_t end = std::min(rows_, next_row_ + count * kRunSearch);
  uint32_t length = 0;
  for (uint32_t row = next_row_; row < end; ++row) {
    length = taken_[row] ? 0 : length + 1;
    if (length == count) {
      return row + 1 - count;
    }
  }
  return std::nullopt;
}

void Stripe::fill(Cell cell, const CellRecord& contents) {
  CHECK(taken_[cell.row] && !record_.is_live(position_of(cell)));
  record_.fill(position_of(cell), contents);
  ++live_pages_;
}

void Stripe::settle(uint32_t row) {
  --unsettled_rows_;
  free_if_vacant(row);
}

void Stripe::free_if_vacant(uint32_t row) {
  CHECK(taken_[row]);
  for (uint32_t column = 0; column < shape_.data; ++column) {
    if (record_.is_live(position_of({column, row}))) {
      return;
    }
  }
  taken_[row] = false;
  ++free_rows_;
}

void Stripe::vacate(Cell cell) {
  CHECK(record_.is_live(position_of(cell)));
  record_.vacate(position_of(cell));
  unreadable_.erase(position_of(cell));
  --live_pages_;
  free_if_vacant(cell.row);
}

void Stripe::forget_overdue_if_all_are_back() {
  const MemberMask away = members_where([](Member& one) { return one.reach() >= Reach::kStalled; });
  if ((away & members_left()) == 0) {
    std::erase_if(unreadable_, [](const auto& entry) { return entry.second == Outlook::kOverdue; });
  }
}

bool Stripe::are_all_pages_lost() const {
  const auto is_lost = [](const auto& entry) { return entry.second == Outlook::kLost; };
  return unreadable_.size() == live_pages_ && std::ranges::all_of(unreadable_, is_lost);
}

std::optional<PageNumber> Stripe::next_live(uint32_t& cursor) const {
  for (; cursor < capacity(); ++cursor) {
    const size_t at = position_of({cursor % shape_.data, cursor / shape_.data});
    if (record_.is_live(at)) {
      ++cursor;
      return PageNumber{record_.cells()[at].page};
    }
  }
  return std::nullopt;
}

uint64_t Stripe::leased_bytes() const {
  uint64_t bytes = 0;
  for (const unsigned i : SetBits(members_left())) {
    bytes += members_[i]->link() != nullptr ? members_[i]->size() : 0;
  }
  return bytes;
}

uint64_t Stripe::memory_bytes() const {
  return sizeof(Stripe) + record_.memory_bytes() + taken_.size() / 8;
}

}  // namespace spillway
