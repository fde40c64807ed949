#pragma once

#include <array>
#include <optional>

#include "volume/action.h"
#include "volume/pace.h"
#include "volume/page_ins.h"
#include "volume/page_outs.h"
#include "volume/placer.h"
#include "volume/refills.h"
#include "volume/unpark_requests.h"

namespace spillway {

// Carries out each stripe's action. Unless donors can copy a slab among themselves, it empties the
// stripe, one at a time, by paging its live pages in and out again. A stripe that is merely parked
// first gets a chance to come back as it is.
class Mover {
 public:
  Mover(Context& context, Layout& layout, PageIns& page_ins, PageOuts& page_outs, Placer& placer,
        Refills& refills);

  // `look_around` says that stripes may have come to need moving, or ceased to.
  void look(bool look_around);
  void step();
  // Whether some stripes are being emptied into room that may have come from the donors' reserves.
  bool is_regaining_room() const { return is_regaining_room_; }

 private:
  using Reason = Action::Reason;

  struct Job : Action {
    Stripe* stripe;
    int64_t priority;  // Among those with its reason.

    // An upgrade frees each stripe before it begins the next, so as to stay near the limit.
    bool has_deadline() const { return reason == Reason::kOffLocalDisk || restores_protection(); }
    bool restores_protection() const { return reason >= Reason::kLeaving; }
    bool replaces_slabs() const { return reason >= Reason::kUpgradeForRoom || regains_room; }
    bool seeks_better_tier() const {
      return reason == Reason::kUpgrade || reason == Reason::kOffLocalDisk ||
             reason == Reason::kUpgradeForRoom;
    }
  };

  // How much may be on its way.
  struct Window {
    size_t moves;
    size_t pages_each;
  };

  // One batch of pages on its way.
  class Move final : public Completion {
   public:
    void start(Mover& mover, std::span<const PageNumber> pages);
    bool is_busy() const { return mover_ != nullptr; }
    bool is_from(const Stripe& stripe) const { return is_busy() && source_ == stripe.index(); }
    bool awaits_stalled_disk() const;
    Instant began() const { return began_; }

   private:
    void complete(PageMask lost) override;
    void write(PageMask lost);

    Mover* mover_ = nullptr;
    Job job_{};  // Its stripe may be freed meanwhile.
    uint32_t source_ = 0;
    uint64_t pass_ = 0;
    size_t size_ = 0;
    Instant began_{};
    bool writing_ = false;
    Buffer data_;
    std::vector<PageOuts::Version> versions_;
  };

  void release_useless_members();
  void abandon_stalled_moves();
  std::optional<Job> choose(Instant now);
  VolumeFacts volume_facts() const;
  std::optional<Action> action_on(const Stripe& stripe, const VolumeFacts& volume,
                                  bool compact) const;
  static std::optional<Job> job_for(Stripe& stripe, const Action& action,
                                    const VolumeFacts& volume);
  bool is_left_behind(const Stripe& stripe) const;
  bool should_compact(Instant now);
  void begin(std::optional<Job> job);
  void set_source();
  void work(Instant now);
  uint64_t room_for(const Job& job) const;
  Window paced_window(Instant now, uint64_t rate) const;
  bool has_pages_left() const;
  void wait_for_room();
  void look_beyond_local_disk();
  void look_beyond_slow_disks();
  size_t start_move(size_t max_pages);
  void end_pass(Instant now);

  Context& context_;
  Layout& layout_;
  PageIns& page_ins_;
  PageOuts& page_outs_;
  Placer& placer_;
  Refills& refills_;
  UnparkRequests unparking_{context_, layout_};

  std::optional<Job> job_;
  bool is_regaining_room_ = false;
  Pace pace_;
  uint32_t cursor_ = 0;
  Instant choose_at_ = Instant::max();
  std::array<Move, 16> moves_;
  // Only this pass's moves count: a rescue must not wait for earlier ones that a disk holds up.
  uint64_t pass_ = 0;
  size_t moves_in_flight_ = 0;
  size_t pages_being_read_ = 0;  // They have yet to take their room.
  Instant next_move_at_{};
  uint64_t stripes_seen_ = 0;
  Instant sparse_since_ = Instant::max();
};

}  // namespace spillway
