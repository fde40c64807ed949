#pragma once

#include <map>
#include <optional>
#include <vector>

#include "policy/eviction/victim.h"

namespace spillway::policy {

// The page tables of one container's processes, or a model or a recording of them.
class RegionSource {
 public:
  virtual ~RegionSource() = default;

  // In order.
  virtual std::vector<RegionId> list() = 0;
  // For one of the last list. Nothing if it is none of the policy's business.
  virtual std::optional<RegionSample> sample(RegionId id) = 0;
};

// Decides which of one container's regions to age and to page out, and how. It makes no system
// call. It gives no further advice for a region until it is told that the last has ended.
class Planner {
 public:
  struct Mood {
    bool is_pressed = false;  // Pages are leaving, or soon will.
    bool may_join = false;    // Regions that are leaving. No other is ever joined.
  };

  explicit Planner(RegionSource& source) : source_(source) {}

  // Looks at up to `most` regions, from where it left off, and gives the clearing and splitting
  // that they need. At the end of each pass over all regions it ranks the victims anew.
  std::vector<Advice> look(size_t most, Mood mood, Instant now);
  bool is_between_passes() const { return next_ == listed_.size(); }

  // The best, unless it is worth less than `least_worth`.
  std::optional<Advice> take_victim(Duration least_worth, Mood mood, Instant now);
  // `joined_frame` is as in Outcome.
  void note_end(const Advice& advice, uint64_t joined_frame, Instant now);

  // As of the last pass.
  uint64_t resident_bytes() const { return resident_bytes_; }
  // All that the kernel has been seen to page out by its own choice.
  uint64_t bytes_taken_by_kernel() const { return taken_by_kernel_; }

 private:
  struct Region {
    explicit Region(Instant now) : history(now) {}

    RegionHistory history;
    std::optional<Victim> victim;
    uint64_t pass = 0;
    uint64_t joined_frame = 0;  // Of a huge page that we joined, and have not split.
    unsigned pages = 0;
    unsigned swapped_pages = 0;
    bool is_busy = false;
    bool was_paged_out = false;  // By us, since the last look.
    Instant looked_at{};
    Instant join_from{};
    Instant split_from{};
    Instant page_out_from{};
  };

  std::optional<RegionSample> refresh(RegionId id, Region& region, Mood mood, Instant now);
  void look_at(RegionId id, Mood mood, Instant now, std::vector<Advice>& advice);
  void end_pass();

  RegionSource& source_;
  std::map<RegionId, Region> regions_;
  std::vector<RegionId> listed_;
  size_t next_ = 0;
  uint64_t pass_ = 0;
  std::vector<Victim> ranked_;  // The best last.
  uint64_t resident_bytes_ = 0;
  uint64_t stock_bytes_ = 0;  // Of good victims.
  uint64_t taken_by_kernel_ = 0;
};

}  // namespace spillway::policy
