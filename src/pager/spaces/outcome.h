#pragma once

#include <functional>

#include "pager/spaces/changes.h"
#include "pager/spaces/page_table.h"

namespace spillway::pager {

// What some changes have done to a process's pages, as its page table shows afterwards.
//
// No call both moves a page out and leaves a marker, so a change can come in between. Such an
// *unmarked* page shares the fate of a marked one beside it, or else goes by the events. For that,
// the process is held before any of them is read.
class Outcome {
 public:
  // Whether a thread that is held shows that the unmapping of this range, which is still
  // registered, has failed.
  using ThreadShowsFailure = std::function<bool(Range)>;

  // `map` is as it was before the changes. `changes` must outlive this.
  Outcome(const Changes& changes, PageMap& map, PageTable& table,
          const ThreadShowsFailure& thread_shows_failure);

  // False if a further change, made while it was looking, could have misled it. It is then of no
  // use.
  bool is_known() const { return known_; }
  // Returns how many resident pages each discard has freed.
  std::vector<std::pair<uintptr_t, size_t>> apply_to(PageMap& map) const;

  const Changes& changes() const { return changes_; }
  const std::vector<Changes::Move>& moves() const { return moves_; }  // In their true order.
  // Those that have really destroyed unmarked pages.
  const std::vector<Changes::Erasure>& erasures_of_unmarked() const { return of_unmarked_; }
  // A page in the range that had a marker, and that only this erasure concerns.
  std::optional<uintptr_t> witness_of(const Changes::Erasure& erasure) const;

 private:
  bool has_failed(const Changes::Erasure& unmapping, const RangeSet& unmarked, PageTable& table,
                  const ThreadShowsFailure& thread_shows_failure) const;
  void find_vacated(PageMap& map, PageTable& table);

  const Changes& changes_;
  RangeSet marked_;  // Before the changes, and only where they are.
  RangeSet markers_;
  bool known_ = false;
  std::vector<Changes::Move> moves_;
  std::vector<Changes::Erasure> of_unmarked_;
  RangeSet gone_before_moves_;
  RangeSet gone_after_moves_;
};

}  // namespace spillway::pager
