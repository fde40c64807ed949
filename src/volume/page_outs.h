#pragma once

#include <array>
#include <list>
#include <vector>

#include "volume/erasure_code.h"
#include "volume/layout.h"
#include "volume/sealed_pages.h"
#include "volume/urgent_writes.h"

namespace spillway {

// The page-outs in flight. Pages are sealed at once and written to free rows; the page table flips
// when every member has them. If a member fails or stalls, they are written to another stripe as
// well, and the first attempt to succeed counts.
class PageOuts {
 public:
  PageOuts(Context& context, Layout& layout, Sealer& sealer, ErasureCode& code)
      : context_(context),
        layout_(layout),
        sealer_(sealer),
        code_(code),
        urgent_(context, layout) {}

  [[nodiscard]] bool submit(std::span<const PageNumber> pages, const std::byte* data,
                            Completion& done);

  struct Version {
    PageNumber page;
    uint64_t write_number;
    const std::byte* data;
  };
  enum class Errand { kMove, kRescue, kPacking };
  // Rewrites pages to a stripe of tier `floor` or better. A page that has been overwritten or
  // discarded by then is left alone, and so are all for which there is no room. A rescue goes
  // round a late donor as soon as a page-out does, and other moves only after a second.
  void submit_move(std::span<const Version> pages, Tier floor, Precedence precedence, Errand errand,
                   Completion& done);

  void abandon(Completion& done);

  // Ends the attempts that have been answered, and completes what is saved.
  void collect();
  void dispatch();

  // Counts as degraded the pages that may yet be committed to a stripe that is not confirmed whole:
  // a donor that has acknowledged them may have died since.
  void add_to(VolumeStats& stats, Instant confirmed_since) const;

  // Whether pages are waiting for room.
  bool is_blocked() const { return blocked_; }
  bool disk_is_lagging() const { return urgent_.disk_is_lagging(); }
  uint64_t pages_submitted() const { return pages_submitted_; }

 private:
  struct Page {
    PageNumber number;
    Seal seal;
    uint64_t replaces;  // For a move, the write number that must still be current.
  };

  struct Submission {
    Completion* done;
    PageMask pages;  // Within the batch; once abandoned, those of its own that were not saved.
  };

  // Small submissions that arrive together share a batch, and so their messages.
  struct Batch {
    bool is_move;
    Tier floor;
    SealedPages sealed;
    std::array<Page, kMaxBatchPages> pages;
    size_t count = 0;
    std::vector<Submission> submissions;
    PageMask unsaved = 0;
    PageMask unsent = 0;
    unsigned stalls = 0;
    bool can_wait = false;  // Neither a program nor a reclaim is waiting for it.
    bool is_packing = false;
    Precedence precedence = Precedence::kOrdinary;
    Instant wait_until{};                    // For a move: how long it may wait for room.
    Instant hopeful_until{};                 // And for a late write, if it has nowhere else to go.
    Instant quick_room_by = Instant::max();  // After this it settles for slow disks.
  };

  // Some pages of a batch on their way to rows of one stripe.
  struct Attempt {
    Batch* batch;  // Null once that has completed.
    PageMask pages;
    Stripe& stripe;
    std::vector<uint32_t> rows;
    Instant sent_at;
    Duration patience;
    unsigned times_frozen = stripe.times_frozen;
    MemberMask unanswered = 0;
    Duration quickest_answer = Duration::max();
    bool failed = false;
    bool rerouted = false;

    // A slab that has been copied since may lack these rows.
    bool is_overtaken() const { return times_frozen != stripe.times_frozen; }

    // Consecutive pages go down a column, so that they are read back from one member.
    Cell cell_of(size_t nth) const {
      return {static_cast<uint32_t>(nth / rows.size()), rows[nth % rows.size()]};
    }
  };

  SealedPages take_spare();
  void seal_into(Batch& batch, PageNumber page, const std::byte* data, uint64_t replaces);
  Stripe* pick_for(const Batch& batch);
  bool waits_for_quicker(Batch& batch, const Stripe& stripe);
  void start_attempt(Batch& batch, Stripe& stripe);
  void lay_out(const Attempt& attempt);
  void send(Attempt& attempt, unsigned member_index);
  void on_answer(Attempt& attempt, unsigned member_index, Outcome outcome);
  void time_answer(Attempt& attempt, const Member& member);
  void watch(Attempt& attempt, Instant now);
  bool is_too_slow_for_hurry(const Attempt& attempt);
  Duration patience_for(const Batch& batch) const;
  void note_congestion(const Attempt& attempt);
  void reroute(Attempt& attempt);
  void end(Attempt& attempt);
  void complete_saved();

  Context& context_;
  Layout& layout_;
  Sealer& sealer_;
  ErasureCode& code_;
  UrgentWrites urgent_;

  std::list<Batch> batches_;
  std::list<Attempt> attempts_;
  std::vector<Submission> abandoned_;
  std::vector<SealedPages> spares_;
  Batch* open_ = nullptr;  // Nothing of it has been sent, so more may join.
  size_t caller_batches_ = 0;
  bool blocked_ = false;
  Instant congested_until_{};
  Duration congested_patience_{};
  uint64_t pages_submitted_ = 0;

  // Scratch for one attempt.
  std::vector<std::byte*> grid_;  // The page for each row of each member, member after member.
  Buffer parity_;
  std::vector<std::byte> padding_;
  std::vector<Extent> extents_;
  std::vector<iovec> parts_;
};

}  // namespace spillway
