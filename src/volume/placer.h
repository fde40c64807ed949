#pragma once

#include <array>
#include <optional>

#include "volume/disk_member.h"
#include "volume/layout.h"
#include "volume/member_replacer.h"
#include "volume/plan.h"
#include "volume/recoding.h"

namespace spillway {

// Adds stripes to the layout, one at a time, for as long as somebody wants one.
class Placer {
 public:
  Placer(Context& context, DonorLinks& links, Layout& layout, MemberReplacer& replacer)
      : context_(context),
        links_(links),
        layout_(layout),
        replacer_(replacer),
        highest_limit_(links.leased_bytes()) {
    update_shares();
  }

  // Asks for a stripe of grade `floor` or better. The wish lapses unless it is made again before
  // the next step().
  void want(Grade floor);
  // The same for a repair, a rescue or a drain. The stripes that those are to empty do not count
  // against the borrow limit, and a stripe that passes it takes only their pages. So does one that
  // is leased while donors lack room for the repairs, and that one may come from their reserves.
  void want_replacement(Grade floor);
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

  // The last search for any stripe at all found none.
  bool is_stuck() const { return stuck_; }
  bool is_recoding() const { return recoding_.is_under_way(); }
  // Whether a search for this grade has failed only just now.
  bool has_just_failed(Grade floor) const;
  bool has_just_found_none_quick() const { return context_.now() < quick_retry_at_; }

 private:
  void start(Grade floor, bool replacing);
  void advance(Grade floor, bool only_quick);
  bool can_writes_go_on() const;
  bool hopes_for_neighbour(const Plan& plan, Instant now);
  bool may_decide(Instant now);
  bool may_settle() const;
  uint64_t bytes_on_disk() const;
  bool replaces_slabs(Grade floor) const;
  bool claim_leases(const std::vector<Offer*>& donors, bool may_pass_limit) const;
  bool lease_from(const std::vector<Offer*>& donors, bool may_pass_limit);
  void do_without_a_stripe(Grade floor);
  bool reserve_disk(const Plan& plan);
  void carry_out(Plan plan, Grade floor);
  void remember(std::vector<Offer*>& donors);
  void fail(Grade floor);
  void note_room(bool is_of_use);
  void end_search();
  void report(const Plan& plan);

  Context& context_;
  DonorLinks& links_;
  Layout& layout_;
  MemberReplacer& replacer_;
  PlacementHistory history_;
  Recoding recoding_{layout_};

  std::optional<Grade> floor_;
  std::array<Instant, kGrades> retry_at_{};
  bool only_quick_ = false;
  std::optional<Grade> replacement_floor_;
  Instant quick_retry_at_{};
  Instant scarce_until_{};
  Instant disk_retry_at_{};
  std::string disk_problem_;
  uint64_t donors_room_ = UINT64_MAX;  // These two are in pages.
  uint64_t disk_room_ = 0;
  bool stuck_ = false;
  bool awaits_replacer_ = false;
  Grade last_grade_ = Grade::kWhole;

  // Of the search at hand.
  std::optional<Survey> survey_;
  uint64_t max_bytes_ = 0;
  size_t max_slabs_ = 0;
  uint64_t headroom_ = 0;   // Under the borrow limit, with nothing counted as freed.
  uint64_t highest_limit_;  // What was leased before the limit was lowered may be replaced.
  bool replacing_ = false;
  bool may_take_reserves_ = false;
  Instant decide_at_{};
  std::unique_ptr<DiskMember> disk_;
  uint64_t disk_size_ = 0;
};

}  // namespace spillway
