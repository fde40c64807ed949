#include "volume/layout.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <numeric>

#include "base/bits.h"
#include "volume/donor_link.h"

namespace spillway {
namespace {

constexpr uint64_t kPlaces = UINT32_MAX;
// With less than a quarter of a stripe free, its holes are too scattered to be first choice. Donors
// save slabs in large blocks, so filling them costs their disks many times the pages' size.
constexpr uint32_t kRoomyFraction = 4;

bool is_roomy(const Stripe& stripe) {
  return stripe.offered_pages * kRoomyFraction >= stripe.capacity();
}

// The best tier; then the quick; then the fullest that is roomy, so that sparse stripes can drain
// by themselves.
auto appeal_of(const Stripe& stripe) {
  const int64_t free = stripe.offered_pages;
  const bool roomy = is_roomy(stripe);
  return std::tuple(stripe.tier, !stripe.slow, roomy, roomy ? -free : free);
}

uint32_t repairable_pages_of(const Stripe& stripe) {
  const auto answers = [](const Member& one) { return one.reach() < Reach::kSilent; };
  const bool is_repairable =
      stripe.is_degraded() && !stripe.awaits_stalled_disk() &&
      stripe.is_enough(stripe.members_left() & stripe.members_where(answers));
  return is_repairable ? stripe.live_pages() - stripe.unreadable_pages() : 0;
}

bool is_endangered(const Stripe& stripe) {
  return stripe.exposed || stripe.members_where([](const Member& one) {
    return one.is_lost() || one.damaged || one.reach() >= Reach::kSilent;
  }) != 0;
}

StripeDescription::Slab description_of(const Member& member) {
  const DonorLink* link = member.link();
  return {link != nullptr ? std::optional(link->address()) : std::nullopt, member.slab(),
          member.size()};
}

}  // namespace

Layout::Layout(Context& context)
    : context_(context),
      page_size_(context.options.page_size),
      rows_(context.options.slab_size / page_size_),
      stripe_capacity_(rows_ * context.options.protection.data),
      pages_(rows_) {}

Layout::Location Layout::find(Place place) const {
  const auto number = static_cast<uint32_t>(place);
  const uint32_t position = number % stripe_capacity_;
  return {*stripes_[number / stripe_capacity_], {position / rows_, position % rows_}};
}

Place Layout::place_of(const Stripe& stripe, Cell cell) const {
  return Place{stripe.index() * stripe_capacity_ + cell.column * rows_ + cell.row};
}

// The new cell is live before the old one is not, so a kill leaves one of them or both.
void Layout::commit(PageNumber page, const Seal& seal, Stripe& stripe, Cell cell) {
  stripe.fill(cell, {page, seal});
  vacate(pages_.set(page, place_of(stripe, cell)));
}

void Layout::discard(PageNumber page) {
  vacate(pages_.erase(page));
}

void Layout::vacate(std::optional<Place> place) {
  if (!place) {
    return;
  }
  const auto [stripe, cell] = find(*place);
  stripe.vacate(cell);
  recount(stripe);
}

uint64_t Layout::room(Tier floor) const {
  return std::accumulate(room_.begin() + static_cast<ptrdiff_t>(floor), room_.end(), uint64_t{0});
}

uint64_t Layout::dense_room() const {
  return roomy_pages_[false] + roomy_pages_[true] + holes_being_filled();
}

uint64_t Layout::quick_room() const {
  return roomy_pages_[false] + (current_ != nullptr && !current_->slow ? holes_being_filled() : 0);
}

uint64_t Layout::holes_being_filled() const {
  return current_ != nullptr && !is_roomy(*current_) ? current_->offered_pages : 0;
}

void Layout::set_lowest_open_tier(Tier tier) {
  if (std::exchange(lowest_open_tier_, tier) != tier) {
    for_each_stripe([this](Stripe& stripe) { recount(stripe); });
  }
}

Stripe* Layout::pick(Tier floor) {
  if (room(floor) == 0) {
    return nullptr;
  }
  const auto is_best = [this](const Stripe& stripe) {
    return stripe.offered_pages > 0 && room(stripe.tier) == room_[static_cast<size_t>(stripe.tier)];
  };
  if (current_ == nullptr || !is_best(*current_)) {
    current_ = nullptr;
    for_each_stripe([this](Stripe& stripe) {
      if (stripe.offered_pages > 0 &&
          (current_ == nullptr || appeal_of(stripe) > appeal_of(*current_))) {
        current_ = &stripe;
      }
    });
  }
  return current_;
}

Stripe* Layout::pick_for_page_out(Tier floor) {
  if (!has_reservations_) {
    Stripe* const stripe = pick(floor);
    return stripe != nullptr && rows_for_page_outs(*stripe) > 0 ? stripe : nullptr;
  }
  Stripe* best = nullptr;
  for_each_stripe([&](Stripe& stripe) {
    if (stripe.offered_pages > 0 && stripe.tier >= floor && !stripe.only_for_moves &&
        rows_for_page_outs(stripe) > 0 &&
        (best == nullptr || appeal_of(stripe) > appeal_of(*best))) {
      best = &stripe;
    }
  });
  return best;
}

uint32_t Layout::packers_pages() const {
  const Protection shape = context_.options.protection;
  return shape.is_coded() ? shape.data : 0;
}

uint64_t Layout::room_for_moves_from(const Stripe& source) const {
  const uint64_t all = room(kAnyTier);
  if (source.live_pages() <= all) {
    return all;
  }
  // Even one page may need a whole row.
  const uint64_t spare = minus_or_zero(all, packers_pages());
  return spare >= packers_pages() ? spare : 0;
}

uint64_t Layout::rows_to_spare(const Stripe& stripe) const {
  return minus_or_zero(room(kAnyTier), packers_pages()) / stripe.shape().data;
}

uint64_t Layout::rows_for_page_outs(const Stripe& stripe) const {
  return minus_or_zero(rows_to_spare(stripe), kept_for_repairs_ / stripe.shape().data);
}

void Layout::reserve_for_moves(Stripe& stripe) {
  stripe.only_for_moves = has_reservations_ = true;
  // In a closed tier it would offer no room, and another would be leased at every step.
  set_lowest_open_tier(std::min(stripe.tier, lowest_open_tier_));
}

void Layout::end_reservations() {
  has_reservations_ = false;
  for_each_stripe([](Stripe& stripe) { stripe.only_for_moves = false; });
}

uint64_t Layout::leased_bytes_to_replace(Tier floor) const {
  const auto is_leaving = [](Member& one) { return one.standing == Standing::kLeaving; };
  uint64_t bytes = 0;
  for_each_stripe([&](const Stripe& stripe) {
    // One coded stripe empties several of copies, which may be far past the limit.
    const bool goes = stripe.is_degraded() || stripe.members_where(is_leaving) != 0 ||
                      (stripe.tier == Tier::kSaved && floor == Tier::kMemory) ||
                      (&stripe == source_ && stripe.is_sealed());
    bytes += goes ? stripe.leased_bytes() : 0;
  });
  return bytes;
}

std::vector<uint32_t> Layout::take_rows(Stripe& stripe, uint32_t count, bool for_move) {
  const uint64_t most = for_move ? rows_to_spare(stripe) : rows_for_page_outs(stripe);
  std::vector<uint32_t> rows = stripe.take_rows(std::clamp<uint64_t>(most, 1, count));
  stripe.idle_ticks = 0;
  recount(stripe);
  return rows;
}

void Layout::settle(Stripe& stripe, std::span<const uint32_t> rows) {
  for (const uint32_t row : rows) {
    stripe.settle(row);
  }
  recount(stripe);
}

void Layout::set_source(Stripe* stripe, bool takes_writes) {
  source_takes_writes_ = takes_writes;
  for (Stripe* affected : {std::exchange(source_, stripe), stripe}) {
    if (affected != nullptr) {
      recount(*affected);
    }
  }
}

void Layout::set_frozen(Stripe& stripe, bool is_frozen) {
  stripe.is_frozen = is_frozen;
  stripe.times_frozen += is_frozen ? 1 : 0;
  recount(stripe);
}

void Layout::free_if_empty(Stripe& stripe) {
  if (stripe.is_empty() && &stripe != source_) {
    free(stripe);
  }
}

bool Layout::can_add() const {
  return !unused_indexes_.empty() || (stripes_.size() + 1) * stripe_capacity_ <= kPlaces;
}

Stripe* Layout::add(Protection shape, Stripe::Members members) {
  CHECK(can_add());
  const uint32_t index = unused_indexes_.empty() ? stripes_.size() : unused_indexes_.back();
  StripeDescription description{index, rows_, shape};
  for (const auto& member : members) {
    description.members.push_back(description_of(*member));
  }
  Result<StripeRecord> record = context_.state.add_stripe(description);
  if (!record) {
    spdlog::error("{}: a new stripe cannot be recorded: {}", context_.options.name,
                  record.error().message);
    return nullptr;
  }
  if (index < stripes_.size()) {
    unused_indexes_.pop_back();
  }
  return &insert(*std::move(record), std::move(members));
}

bool Layout::replace_member(Stripe& stripe, unsigned seat, std::unique_ptr<Member>& heir) {
  CHECK(stripe.is_frozen);
  StripeDescription description = stripe.record().description();
  description.members[seat] = description_of(*heir);
  Result<StripeRecord> record = context_.state.rewrite_stripe(stripe.record(), description);
  if (!record) {
    spdlog::error("{}: a new slab cannot be recorded: {}", context_.options.name,
                  record.error().message);
    return false;
  }
  stripe.swap_member(seat, heir, *record);
  index_cells(stripe);  // Before the old record goes.
  classify(stripe);
  return true;
}

void Layout::index_cells(const Stripe& stripe) {
  for (uint32_t column = 0; column < stripe.shape().data; ++column) {
    pages_.set_column(place_of(stripe, {column, 0}), stripe.cells_of(column));
  }
}

void Layout::restore(StripeRecord record, Stripe::Members members) {
  for (uint32_t index = stripes_.size(); index < record.description().index; ++index) {
    unused_indexes_.push_back(index);
  }
  insert(std::move(record), std::move(members));
}

void Layout::restore_pages() {
  std::vector<PageIndex::Entry> entries;
  const auto live_cells = [&](const auto& take) {
    for_each_stripe([&](const Stripe& stripe) {
      entries.resize(stripe.live_pages());
      auto next = entries.begin();
      stripe.for_each_page([&](Cell cell, PageNumber page) {
        *next++ = {page, place_of(stripe, cell)};
      });
      take(entries);
    });
  };
  // A page that is in two cells was being committed, and not yet acknowledged. Either will do.
  for (const Place twin : pages_.set_all(live_cells)) {
    vacate(twin);
  }
}

Stripe& Layout::insert(StripeRecord record, Stripe::Members members) {
  const uint32_t index = record.description().index;
  stripes_.resize(std::max<size_t>(stripes_.size(), index + 1));
  stripes_[index] = std::make_unique<Stripe>(std::move(record), std::move(members));
  index_cells(*stripes_[index]);
  classify(*stripes_[index]);
  recount(*stripes_[index]);
  if (current_ != nullptr && current_->slow) {
    current_ = nullptr;
  }
  newest_ = stripes_[index].get();
  newest_->key = {index, ++stripes_ever_added_};
  context_.wake();
  return *newest_;
}

void Layout::review() {
  for_each_stripe([this](Stripe& stripe) {
    stripe.record_damage();
    stripe.forget_overdue_if_all_are_back();
    classify(stripe);
    recount(stripe);
    const auto is_unfit = [](const Member& member) {
      return member.standing != Standing::kLent || member.is_impaired();
    };
    if (stripe.exposed || stripe.members_where(is_unfit) != 0) {
      free_if_empty(stripe);
    }
  });
}

void Layout::count_repairs(const std::function<bool(const Stripe&)>& can_refill) {
  pages_to_repair_ = pages_awaiting_heirs_ = pages_awaiting_stripes_ = 0;
  for_each_stripe([&](Stripe& stripe) {
    const uint32_t to_repair = stripe.is_frozen ? 0 : repairable_pages_of(stripe);
    const uint32_t endangered = to_repair != 0 && is_endangered(stripe) ? to_repair : 0;
    stripe.pages_awaiting_heir = endangered != 0 && can_refill(stripe) ? endangered : 0;
    pages_to_repair_ += to_repair;
    pages_awaiting_heirs_ += stripe.pages_awaiting_heir;
    pages_awaiting_stripes_ += endangered - stripe.pages_awaiting_heir;
  });
}

void Layout::free_idle(uint64_t reserve) {
  for_each_stripe([&](Stripe& stripe) {
    if (!stripe.is_empty() || &stripe == source_) {
      stripe.idle_ticks = 0;
      return;
    }
    const bool is_reserve =
        stripe.offered_pages > 0 && room(stripe.tier) - stripe.offered_pages < reserve;
    if (stripe.idle_ticks++ > 0 && !is_reserve) {
      free(stripe);
    }
  });
}

void Layout::recount(Stripe& stripe) {
  const bool open = (&stripe != source_ || source_takes_writes_) && !stripe.is_frozen &&
                    stripe.tier >= lowest_open_tier_;
  set_offer(stripe, open && stripe.is_sound() && !stripe.is_sealed() ? stripe.free_pages() : 0);
}

void Layout::set_offer(Stripe& stripe, uint32_t pages) {
  uint64_t& room = room_[static_cast<size_t>(stripe.tier)];
  roomy_pages_[stripe.slow] -= is_roomy(stripe) ? stripe.offered_pages : 0;
  room = room + pages - std::exchange(stripe.offered_pages, pages);
  roomy_pages_[stripe.slow] += is_roomy(stripe) ? pages : 0;
}

// Call recount() afterwards.
void Layout::classify(Stripe& stripe) {
  stripe.exposed =
      (context_.racks.suffice() && stripe.depends_on_one_rack()) || stripe.depends_on_one_zone();
  const Tier tier = tier_of(stripe.shape(), stripe.sites(), context_.racks);
  if (stripe.tier != tier) {
    set_offer(stripe, 0);
    stripe.tier = tier;
  }
  if (stripe.slow != stripe.has_slow_donor()) {
    set_offer(stripe, 0);
    stripe.slow = !stripe.slow;
    current_ = nullptr;
  }
}

void Layout::free(Stripe& stripe) {
  CHECK(stripe.is_empty() && &stripe != source_);
  set_offer(stripe, 0);
  for (Stripe** special : {&current_, &newest_}) {
    *special = *special == &stripe ? nullptr : *special;
  }
  context_.state.remove_stripe(stripe.record().description());  // Before its slabs go.
  unused_indexes_.push_back(stripe.index());
  stripes_[unused_indexes_.back()].reset();
}

void Layout::add_to(VolumeStats& stats, Instant confirmed_since) const {
  stats.metadata_bytes += pages().memory_bytes();
  for_each_stripe([&](const Stripe& stripe) {
    const uint64_t bytes = uint64_t{stripe.live_pages()} * page_size_;
    const MemberMask remote = stripe.members_where([](Member& one) { return one.link(); });
    const MemberMask local = stripe.members_where([](Member& one) { return !one.link(); });
    const MemberMask left = stripe.members_left();
    const MemberMask answering =
        stripe.members_where([](Member& one) { return one.reach() < Reach::kSilent; });
    stats.stored_bytes += bytes;
    stats.remote_bytes += remote != 0 ? bytes : 0;
    stats.disk_bytes += local != 0 ? bytes : 0;
    const bool has_every_copy =
        stripe.is_confirmed_whole(confirmed_since) && stripe.unreadable_pages() == 0;
    const bool is_crowded =
        context_.racks.may_be_one_for_each() && stripe.has_all_spares_in_one_rack();
    stats.degraded_bytes += !has_every_copy || is_crowded ? bytes : 0;
    stats.crowded_bytes += has_every_copy && is_crowded ? bytes : 0;
    const bool is_makeshift =
        stripe.tier != Tier::kMemory || stripe.members_that_share_a_rack() != 0;
    stats.makeshift_bytes += is_makeshift ? bytes : 0;
    const uint64_t lost =
        stripe.is_enough(left) ? uint64_t{stripe.unreadable_pages()} * page_size_ : bytes;
    stats.lost_bytes += lost;
    const MemberMask good = left & answering & ~stripe.members_where(std::mem_fn(&Member::damaged));
    const bool has_spare = std::cmp_greater(std::popcount(good), stripe.shape().data);
    stats.spareless_bytes += has_spare ? lost : bytes;
    stats.unreachable_bytes += stripe.is_enough(left & answering) ? 0 : bytes - lost;
    stats.metadata_bytes += stripe.memory_bytes();
  });
}

}  // namespace spillway
