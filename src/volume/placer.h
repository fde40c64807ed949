#pragma once

#include <array>
#include <optional>

#include "volume/disk_member.h"
#include "volume/layout.h"
#include "volume/plan.h"

namespace spillway {

// Adds stripes to the layout, one at a time, for as long as somebody wants one.
class Placer {
 public:
  Placer(Context& context, DonorLinks& links, Layout& layout)
      : context_(context), links_(links), layout_(layout), highest_limit_(links.leased_bytes()) {
    update_shares();
  }

  // Asks for a stripe of tier `floor` or better. The wish lapses unless it is made again before
  // the next step().
  void want(Tier floor);
  // The same for a move that frees slabs. The stripes that it is to empty do not count against the
  // borrow limit, and a stripe that passes it takes only their pages. So does one that may come
  // from the donors' reserves: while they lack room for the repairs, or if the move `regains_room`.
  void want_replacement(Tier floor, bool regains_room = false);
  // For a stripe that is merely welcome: it is on donors and no worse than the last, or not at all.
  void want_as_before();
  // For one on donors of which none is slow. Any other wish takes its place.
  void want_quick();
  void step();

  // The borrow limit, less what other volumes have of it.
  uint64_t borrow_allowance() const;
  // Whether that leaves no room for another stripe.
  bool is_at_borrow_limit() const;
  // Tells those what this one holds. It waits for the end of a search, which may have claimed more.
  void update_shares() const;

  // Whether the last searches saw too little room for new copies of so many pages: on donors,
  // outside their reserves; and with local disk as well.
  bool donors_lack_room_for(uint64_t pages) const { return pages > donors_room_; }
  bool all_lack_room_for(uint64_t pages) const {
    return minus_or_zero(pages, donors_room_) > disk_room_;
  }

  // Finds out how much room local disk has, unless that is known.
  void try_disk();

  // The last search for any stripe at all found none.
  bool is_stuck() const { return stuck_; }
  // For some seconds, every search has found too few donors for a stripe without local disk.
  bool donors_stay_short() const;
  // Only slabs that have been granted show that. A donor that offers room may still refuse a lease.
  void note_donors_suffice() { donors_short_.reset(); }
  // Whether a search for this tier has failed only just now.
  bool has_just_failed(Tier floor, bool regaining = false) const {
    return context_.now() < retry_at(floor, regaining);
  }
  bool has_just_found_none_quick() const { return context_.now() < quick_retry_at_; }

 private:
  // A search without the donors' reserves says nothing of one with them.
  Instant retry_at(Tier floor, bool regaining) const {
    return regaining ? regain_retry_at_ : retry_at_[static_cast<size_t>(floor)];
  }
  void start(Tier floor, bool replacing, bool regains_room);
  void advance(Tier floor, bool only_quick);
  bool can_writes_go_on() const;
  bool hopes_for_neighbour(const Plan& plan, Instant now);
  bool may_decide(Instant now);
  bool may_settle() const;
  bool would_starve_heirs();
  uint64_t bytes_on_disk() const;
  bool replaces_slabs(Tier floor) const;
  bool claim_leases(const std::vector<Offer*>& donors, bool may_pass_limit) const;
  bool lease_from(const std::vector<Offer*>& donors, bool may_pass_limit);
  bool reserve_disk();
  void carry_out(Plan plan, Tier floor);
  void remember(std::vector<Offer*>& donors);
  void fail(Tier floor);
  void note_room(bool is_of_use);
  void end_search();
  void report(const Plan& plan);

  Context& context_;
  DonorLinks& links_;
  Layout& layout_;
  PlacementHistory history_;

  std::optional<Tier> floor_;
  std::array<Instant, kTiers> retry_at_{};
  Instant regain_retry_at_{};
  bool only_quick_ = false;
  std::optional<Tier> replacement_floor_;
  bool would_regain_room_ = false;
  Instant quick_retry_at_{};
  Instant scarce_until_{};
  Instant disk_retry_at_{};
  Instant disk_tried_until_{};
  std::string disk_problem_;
  uint64_t donors_room_ = UINT64_MAX;  // These two are in pages.
  uint64_t disk_room_ = 0;
  // The first and the last search that found too few donors, since they last sufficed.
  std::optional<std::pair<Instant, Instant>> donors_short_;
  bool stuck_ = false;
  Tier last_tier_ = Tier::kMemory;

  // Of the search at hand.
  std::optional<Survey> survey_;
  size_t max_slabs_ = 0;
  uint64_t highest_limit_;  // What was leased before the limit was lowered may be replaced.
  Tier floor_for_moves_ = kAnyTier;  // Of the present search.
  bool replacing_ = false;
  bool regains_room_ = false;
  bool may_take_reserves_ = false;
  Instant decide_at_{};
  std::unique_ptr<DiskMember> disk_;
};

}  // namespace spillway
