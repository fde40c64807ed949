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
  Extent extent_of(uint32_t row) const { return {row * page_size_, page_size_}; }

  // Makes a cell the page's one place, and vacates its last.
  void commit(PageNumber page, const Seal& seal, Stripe& stripe, Cell cell);
  void discard(PageNumber page);

  // Room in the stripes that take writes and are of grade `floor` or better, in pages.
  uint64_t room(Grade floor) const;
  // For pages of this stripe. They get the RowPacker's row only if they all fit.
  uint64_t room_for_moves_from(const Stripe& source) const;
  // Room of any grade, but without the scattered holes.
  uint64_t dense_room() const;
  // And of that, what is not on donors with slow disks.
  uint64_t quick_room() const;
  bool is_newest_stripe_quick() const { return newest_ != nullptr && !newest_->slow; }
  uint32_t stripe_capacity() const { return stripe_capacity_; }
  // Stripes of a lower grade take no writes and count as no room, so that a better one is leased
  // in time instead.
  void set_lowest_open_grade(Grade grade);
  void close_grades_below(Grade grade) {
    set_lowest_open_grade(std::max(grade, lowest_open_grade_));
  }
  // Where to write next. Null if there is no room.
  Stripe* pick(Grade floor);
  // The same, but not a stripe that is reserved for moves, nor the RowPacker's row.
  Stripe* pick_for_page_out(Grade floor);
  void reserve_for_moves(Stripe& stripe);
  bool has_reservations() const { return has_reservations_; }
  void end_reservations();
  // Those of degraded stripes that could be moved now, as of the last review.
  uint64_t pages_to_repair() const { return pages_to_repair_; }
  // And of those, the ones that another loss could take. A parked copy is still a copy.
  uint64_t endangered_pages() const { return endangered_pages_; }
  // Page-outs leave this much room.
  void keep_for_repairs(uint64_t pages) { kept_for_repairs_ = pages; }
  uint64_t kept_for_repairs() const { return kept_for_repairs_; }
  // Page-outs leave room for this stripe's pages, while it is degraded but has a spare.
  void set_pledge(Stripe* stripe) { pledge_ = stripe; }
  Stripe* pledge() const { return pledge_; }
  // While the pool is full, the source's pages may go to what is left of the target, so that the
  // source's slabs come free. See VacancySearch::for_merging().
  struct Merger {
    Stripe* source = nullptr;
    Stripe* target = nullptr;
  };
  void set_merger(Merger merger);
  // Null unless there is one, and it has room now.
  Stripe* merge_target_for(const Stripe& source) const;
  // Of the stripes that are degraded or on a donor that drains. Of those below `floor`, also the
  // source if it has all its spares in one rack, and every uncoded one if the source is such.
  uint64_t leased_bytes_to_replace(Grade floor) const;
  // It takes fewer if the rest are the last of the room, but at least one.
  std::vector<uint32_t> take_rows(Stripe& stripe, uint32_t count, bool for_move);
  void settle(Stripe& stripe, std::span<const uint32_t> rows);

  bool is_being_filled(const Stripe& stripe) const {
    return &stripe == current_ && stripe.offered_pages > 0;
  }

  // The one stripe that pages are being moved out of. It is not freed, even when empty.
  void set_source(Stripe* stripe, bool takes_writes);
  void free_if_empty(Stripe& stripe);
  // The one stripe whose rows are being copied. It takes no writes. Null once it has been freed.
  void set_frozen(Stripe* stripe);
  Stripe* frozen() const { return frozen_; }

  bool can_add() const;
  // Stripes of small slabs have taken most of the places. The rest are left for local disk.
  bool is_short_of_stripes() const;
  // Null, and the members are freed, if the stripe cannot be recorded. The log says why.
  Stripe* add(Protection shape, Grade grade, Stripe::Members members);
  // They must have every live row. Leaves the old members in their place, or else fails as above.
  bool replace_members(Stripe& stripe, Newcomers& newcomers);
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
  void note_disks(Stripe& stripe);
  uint64_t holes_being_filled() const;
  uint32_t packers_pages() const;
  // How many rows of this stripe can be taken and still leave room for the pledge's pages, and for
  // the RowPacker to begin in.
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
  std::array<uint64_t, kGrades> room_{};
  uint64_t stripes_ever_added_ = 0;
  std::array<uint64_t, 2> roomy_pages_{};  // By whether their stripes are slow.
  uint64_t pages_to_repair_ = 0;
  uint64_t endangered_pages_ = 0;
  uint64_t kept_for_repairs_ = 0;
  Stripe* current_ = nullptr;
  Stripe* newest_ = nullptr;
  Stripe* frozen_ = nullptr;
  Stripe* pledge_ = nullptr;
  Merger merger_;
  Stripe* source_ = nullptr;
  bool source_takes_writes_ = false;
  bool has_reservations_ = false;
  Grade lowest_open_grade_ = kAnyGrade;
};

}  // namespace spillway
