#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/peer_messages.h"
#include "volume/action.h"
#include "volume/member.h"

namespace spillway {

// Names a stripe that may be freed meanwhile. A later one with its index has another serial.
struct StripeKey {
  uint32_t index;
  uint64_t serial;
};

// The room for one page in a stripe.
struct Cell {
  uint32_t column;
  uint32_t row;
};

// Slabs on different hosts that protect each other. A row is the page at one offset in each of
// them: `shape.data` columns of pages, then their parity, or their copies if there is one column.
//
// A row is written once, whole, and is free again when none of its pages is live. A page counts as
// live only when every member has it, so any member that is still there has every live row.
class Stripe {
 public:
  using Members = std::vector<std::unique_ptr<Member>>;

  // `members` are those that the record describes, and the record may have live cells already.
  Stripe(StripeRecord record, Members members);

  uint32_t index() const { return index_; }
  Protection shape() const { return shape_; }
  Member& member(unsigned i) const { return *members_[i]; }
  const StripeRecord& record() const { return record_; }
  // `record` names the heir, and has the same cells. Both arguments are left with the old ones.
  void swap_member(unsigned seat, std::unique_ptr<Member>& heir, StripeRecord& record);
  Sites sites() const;
  std::vector<Holder> holders(const Racks& racks) const;

  // The members for which `test` holds.
  template <typename Test>
  MemberMask members_where(Test test) const {
    MemberMask mask = 0;
    for (size_t i = 0; i < members_.size(); ++i) {
      mask |= test(*members_[i]) ? MemberMask{1} << i : 0;
    }
    return mask;
  }
  MemberMask members_left() const {
    return members_where([](const Member& one) { return !one.is_lost(); });
  }
  // The members that hold a column's pages as they are, without decoding.
  MemberMask holders_of(uint32_t column) const;
  // Of a coded stripe: the members that hold a live page as it is.
  MemberMask holders_of_live_pages() const;
  MemberMask members_in(const std::string& rack) const;
  MemberMask members_that_share_a_rack() const;
  // The one that should be read first. `among` must not be empty.
  unsigned best_to_read(MemberMask among) const;

  // Tells the record which members are damaged or missing, since no donor may be there to say.
  void record_damage();

  bool is_sound() const;   // Every member would take a write now.
  bool is_sealed() const;  // Some member never will again.
  bool has_slow_donor() const;
  bool awaits_stalled_disk() const;  // A donor's, without which it cannot be read.
  bool awaits_crawling_disk() const;
  bool is_degraded() const;
  int64_t margin() const;  // How many more members it could do without.
  // It is not degraded, and each of its donors has answered a request from `time` or later.
  bool is_confirmed_whole(Instant time) const;
  bool depends_on_one_rack() const;
  // Some members share a rack, whose loss would leave it no spare.
  bool has_all_spares_in_one_rack() const;
  bool depends_on_one_zone() const;          // See Racks::share_a_zone().
  bool is_enough(MemberMask members) const;  // To read every page.

  uint32_t rows() const { return rows_; }
  uint32_t capacity() const { return rows_ * shape_.data; }
  uint32_t live_pages() const { return live_pages_; }
  uint32_t free_pages() const { return free_rows_ * shape_.data; }
  bool is_empty() const { return free_rows_ == rows_; }
  bool is_being_written() const { return unsettled_rows_ > 0; }
  // Whether as many rows have been taken as it has, so that what is free now lies in holes.
  bool has_been_filled() const { return rows_ever_taken_ >= rows_; }

  const CellRecord* cells_of(uint32_t column) const {
    return &record_.cells()[position_of({column, 0})];
  }
  // Calls `visit` with each live cell and its page.
  template <typename Visit>
  void for_each_page(Visit visit) const {
    record_.for_each_live([&](uint32_t at) {
      visit(Cell{at / rows_, at % rows_}, record_.cells()[at].page);
    });
  }

  // Adds the row's pages to the list if it has some, but fewer than it has cells.
  bool list_if_partly_filled(uint32_t row, std::vector<PageNumber>& pages) const;

  // Takes up to `count` free rows, side by side if there is such a run.
  std::vector<uint32_t> take_rows(uint32_t count);
  void fill(Cell cell, const CellRecord& contents);
  // Ends the write that took the row, which is free again if nothing was filled in.
  void settle(uint32_t row);
  void vacate(Cell cell);

  // Why a live cell could not be read.
  enum class Outlook : uint8_t {
    kOverdue,  // A page-in has failed at its deadline, for want of a member that may return.
    kMayPass,  // A member that it needs answers with errors.
    kLost,     // Every member that is left has been read, and none has what it should hold.
  };
  void note_unreadable(Cell cell, Outlook outlook) { unreadable_[position_of(cell)] = outlook; }
  void note_read(Cell cell) { unreadable_.erase(position_of(cell)); }
  void forget_overdue_if_all_are_back();
  uint32_t unreadable_pages() const { return unreadable_.size(); }
  bool are_all_pages_lost() const;

  // The page in the first live cell from `cursor` on, moving the cursor past it. It goes row by
  // row, so that what is read to decode one page also serves for its neighbours.
  std::optional<PageNumber> next_live(uint32_t& cursor) const;

  uint64_t leased_bytes() const;
  uint64_t memory_bytes() const;

  // For the Layout.
  StripeKey key{};
  Tier tier = kAnyTier;  // As of the last review.
  uint32_t offered_pages = 0;
  bool slow = false;     // As has_slow_donor() was at the last review.
  bool exposed = false;  // It depends on one rack or zone, though there are enough.
  bool only_for_moves = false;
  // It takes no writes while a donor copies it, and those that were under way no longer count.
  bool is_frozen = false;
  unsigned times_frozen = 0;
  uint32_t pages_awaiting_heir = 0;  // Its part in the count of those.
  unsigned idle_ticks = 0;
  // For UrgentWrites.
  bool takes_urgent_writes = false;
  // For the Mover.
  Instant rest_until{};
  unsigned failed_passes = 0;
  // For the Refills.
  Instant refill_after{};
  unsigned refusals = 0;
  // For the StripeChecker.
  Instant check_after{};
  // For the Scrubber: where two members were found to differ, while one of them was being copied.
  Doubts disputed;

 private:
  size_t position_of(Cell cell) const { return size_t{cell.column} * rows_ + cell.row; }
  bool needs_a_disk_that(bool (DonorLink::*is_late)() const) const;
  std::optional<uint32_t> find_run(uint32_t count) const;
  void free_if_vacant(uint32_t row);

  StripeRecord record_;
  uint32_t index_;
  Protection shape_;
  Members members_;
  uint32_t rows_;

  std::vector<bool> taken_;  // By row.
  std::map<size_t, Outlook> unreadable_;
  uint32_t free_rows_;
  uint32_t unsettled_rows_ = 0;
  uint32_t live_pages_ = 0;
  uint32_t next_row_ = 0;
  uint64_t rows_ever_taken_ = 0;
};

}  // namespace spillway
