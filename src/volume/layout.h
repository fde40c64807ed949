#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "volume/context.h"
#include "volume/page_table.h"
#include "volume/stripe.h"

namespace spillway {

// Which page lies where: the page table, the stripes, and the room left in them.
class Layout {
 public:
  struct Location {
    Stripe& stripe;
    Cell cell;
  };

  explicit Layout(Context& context);

  const PageTable& pages() const { return pages_; }
  Location find(Place place) const;
  // Null if that index is not in use now. It must have been once.
  Stripe* stripe_at(uint32_t index) const { return stripes_[index].get(); }
  // Null once it has been freed.
  Stripe* find(StripeKey key) const {
    Stripe* const stripe = stripe_at(key.index);
    return stripe != nullptr && stripe->key.serial == key.serial ? stripe : nullptr;
  }
  Extent extent_of(uint32_t row) const { return {row * page_size_, page_size_}; }

  // Makes a cell the page's one place, and vacates its last.
  void commit(PageNumber page, const Seal& seal, Stripe& stripe, Cell cell);
  void discard(PageNumber page);

  // Room in the stripes that take writes and are of tier `floor` or better, in pages.
  uint64_t room(Tier floor) const;
  // For pages of this stripe. They get the RowPacker's row only if they all fit.
  uint64_t room_for_moves_from(const Stripe& source) const;
  // Room of any tier, but without the scattered holes.
  uint64_t dense_room() const;
  // And of that, what is not on donors with slow disks.
  uint64_t quick_room() const;
  bool is_newest_stripe_quick() const { return newest_ != nullptr && !newest_->slow; }
  uint32_t stripe_capacity() const { return stripe_capacity_; }
  // Stripes of a lower tier take no writes and count as no room, so that a better one is leased
  // in time instead.
  void set_lowest_open_tier(Tier tier);
  void close_tiers_below(Tier tier) { set_lowest_open_tier(std::max(tier, lowest_open_tier_)); }
  // Where to write next. Null if there is no room.
  Stripe* pick(Tier floor);
  // The same, but not a stripe that is reserved for moves, nor the RowPacker's row.
  Stripe* pick_for_page_out(Tier floor);
  void reserve_for_moves(Stripe& stripe);
  bool has_reservations() const { return has_reservations_; }
  void end_reservations();
  // `can_refill` says whether one new slab would do for a stripe, in place of a new stripe.
  void count_repairs(const std::function<bool(const Stripe&)>& can_refill);
  void note_heir_for(Stripe& stripe) {
    pages_awaiting_heirs_ -= std::exchange(stripe.pages_awaiting_heir, 0);
  }
  // Those of degraded stripes that could be moved now and have no heir, as of the last count.
  uint64_t pages_to_repair() const { return pages_to_repair_; }
  // And of those, the ones that another loss could take. A parked copy is still a copy.
  uint64_t endangered_pages() const { return pages_awaiting_stripes_ + pages_awaiting_heirs_; }
  uint64_t pages_awaiting_heirs() const { return pages_awaiting_heirs_; }
  uint64_t pages_awaiting_stripes() const { return pages_awaiting_stripes_; }
  // Page-outs leave this much room.
  void keep_for_repairs(uint64_t pages) { kept_for_repairs_ = pages; }
  uint64_t kept_for_repairs() const { return kept_for_repairs_; }
  // Of the stripes that are degraded, on a donor that drains, or in the saved tier if `floor` is
  // better; and of the source, if it is sealed.
  uint64_t leased_bytes_to_replace(Tier floor) const;
  // It takes fewer if the rest are the last of the room, but at least one.
  std::vector<uint32_t> take_rows(Stripe& stripe, uint32_t count, bool for_move);
  void settle(Stripe& stripe, std::span<const uint32_t> rows);

  bool is_being_filled(const Stripe& stripe) const {
    return &stripe == current_ && stripe.offered_pages > 0;
  }

  // The one stripe that pages are being moved out of. It is not freed, even when empty.
  void set_source(Stripe* stripe, bool takes_writes);
  bool is_source(const Stripe& stripe) const { return &stripe == source_; }
  void free_if_empty(Stripe& stripe);
  void set_frozen(Stripe& stripe, bool is_frozen);

  bool can_add() const;
  // Null, and the members are freed, if the stripe cannot be recorded. The log says why.
  Stripe* add(Protection shape, Stripe::Members members);
  // The heir must have every live row. Leaves the old member in its place, or else fails as above.
  bool replace_member(Stripe& stripe, unsigned seat, std::unique_ptr<Member>& heir);
  // Takes up a stripe that an earlier process has left. They must come in the order of their
  // indexes, and then restore_pages(), before any other call.
  void restore(StripeRecord record, Stripe::Members members);
  void restore_pages();
  uint64_t stripes_ever_added() const { return stripes_ever_added_; }
  // Takes account of changes in the members, and frees the stripes that are empty and unfit.
  void review();
  // Frees the stripes that have stayed empty since the last call, unless that would leave less
  // room than `reserve`.
  void free_idle(uint64_t reserve);

  bool empty() const { return stripes_.size() == unused_indexes_.size(); }
  // A copy counts only if its donor has answered a request from `confirmed_since` or later.
  void add_to(VolumeStats& stats, Instant confirmed_since) const;

  // `visit` may free the stripe that it is given.
  template <typename Visit>
  void for_each_stripe(Visit visit) const {
    for (const auto& stripe : stripes_) {
      if (stripe) {
        visit(*stripe);
      }
    }
  }

 private:
  Place place_of(const Stripe& stripe, Cell cell) const;
  Stripe& insert(StripeRecord record, Stripe::Members members);
  void index_cells(const Stripe& stripe);
  void vacate(std::optional<Place> place);
  // Keeps room_ right. Call it whenever a stripe may have changed.
  void recount(Stripe& stripe);
  void set_offer(Stripe& stripe, uint32_t pages);
  void classify(Stripe& stripe);
  uint64_t holes_being_filled() const;
  uint32_t packers_pages() const;
  // How many rows of this stripe can be taken and still leave room for the RowPacker to begin in.
  uint64_t rows_to_spare(const Stripe& stripe) const;
  // The same for page-outs, which also leave what is kept for repairs.
  uint64_t rows_for_page_outs(const Stripe& stripe) const;
  void free(Stripe& stripe);

  Context& context_;
  uint32_t page_size_;
  uint32_t rows_;
  uint32_t stripe_capacity_;  // Of the widest: the stride of places.

  PageTable pages_;
  std::vector<std::unique_ptr<Stripe>> stripes_;
  std::vector<uint32_t> unused_indexes_;
  std::array<uint64_t, kTiers> room_{};
  uint64_t stripes_ever_added_ = 0;
  std::array<uint64_t, 2> roomy_pages_{};  // By whether their stripes are slow.
  uint64_t pages_to_repair_ = 0;
  uint64_t pages_awaiting_heirs_ = 0;
  uint64_t pages_awaiting_stripes_ = 0;
  uint64_t kept_for_repairs_ = 0;
  Stripe* current_ = nullptr;
  Stripe* newest_ = nullptr;
  Stripe* source_ = nullptr;
  bool source_takes_writes_ = false;
  bool has_reservations_ = false;
  Tier lowest_open_tier_ = kAnyTier;
};

}  // namespace spillway
