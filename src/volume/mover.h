#pragma once

#include <array>
#include <optional>

#include "volume/pace.h"
#include "volume/page_ins.h"
#include "volume/page_outs.h"
#include "volume/placer.h"
#include "volume/unpark_requests.h"

namespace spillway {

// Empties stripes that should not stay, one at a time, by paging their live pages in and out
// again. Repair, handing on a last copy, leaving a draining or slow donor, coming back from disk
// and compaction are all this one act; they differ only in how urgent they are. A stripe that is
// merely parked first gets a chance to come back as it is.
class Mover {
 public:
  Mover(Context& context, Layout& layout, PageIns& page_ins, PageOuts& page_outs, Placer& placer);

  // `look_around` says that stripes may have come to need moving, or ceased to.
  void step(bool look_around);

 private:
  // From least to most urgent.
  enum class Reason {
    kUpgrade,
    kSlowDonor,
    kCompaction,
    kOffLocalDisk,
    kRecoding,
    kSpreading,  // Over racks or into the code, past the borrow limit. Below it, an upgrade.
    kLeaving,
    kRepair,
    kRescue
  };

  struct Job {
    Stripe* stripe;
    Reason reason;
    Grade floor;  // For where the pages go.
    int64_t priority;

    // Spreading frees each stripe before it begins the next, so as to stay near the limit.
    bool has_deadline() const {
      return reason >= Reason::kOffLocalDisk && reason != Reason::kSpreading;
    }
    bool replaces_slabs() const { return reason >= Reason::kSpreading; }
    bool seeks_better_grade() const {
      return reason == Reason::kUpgrade || reason == Reason::kOffLocalDisk ||
             reason == Reason::kSpreading;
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
  std::optional<Job> job_for(Stripe& stripe, bool compact, bool spread) const;
  bool is_left_behind(const Stripe& stripe) const;
  bool should_compact(Instant now);
  void begin(std::optional<Job> job);
  void set_source();
  void work(Instant now);
  uint64_t room_for(const Job& job) const;
  uint64_t paced_rate(Instant now) const;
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
  UnparkRequests unparking_{context_, layout_};

  std::optional<Job> job_;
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
