#pragma once

#include <optional>
#include <vector>

#include "container/memory/layout_calls.h"
#include "container/tracing/tracer.h"
#include "pager/spaces/layout_race.h"

namespace spillway::pager {

// The events that were read while a process was stopped, checked against what its memory and its
// threads' system calls show.
//
// The kernel reports an unmapping even if the call goes on to fail and puts the mappings back, as
// mmap(MAP_FIXED) does when it is refused the memory. So what is still registered afterwards has
// been put back, or moved there, or grown into by a neighbour, or registered by us. Only the call's
// result tells them all apart.
class RaceEvidence {
 public:
  using Change = LayoutRace::Change;
  using Remapped = LayoutRace::Remapped;

  // `view` is null if the process has gone. `first` was read before the stop, so its thread may
  // have gone on to its next call. `vacancies` were seen before the stop.
  RaceEvidence(const Tracer::PtraceStop& stop, const MemoryView* view, std::optional<Change> first,
               std::vector<Range> vacancies);

  void add(const Change& change);
  // Must come after the last add(), and is valid if no further event is on its way afterwards.
  void look(PageMap& map, const Userfaultfd& faults);

  // `first`, if that was a move.
  std::optional<Remapped> first_move() const;
  // What was really unmapped, if `first` was an unmapping. Like the next, it takes the map as it
  // was before all the changes, and loses the pages there whose fate cannot be known.
  std::vector<Range> first_unmapped(PageMap& map);
  // The others, with each unmapping narrowed to what was really unmapped.
  std::vector<Change> confirmed(PageMap& map);

  // A ptrace stop misses the threads that a debugger has, and those of a process that shares the
  // memory. Their calls can follow one another, and then nothing is known of these pages
  // afterwards.
  std::vector<uintptr_t> pages_out_of_order(PageMap& map, bool forked);

 private:
  struct UnmapResult {
    Range reported;
    std::vector<Range> stayed;
    bool put_back = false;
  };
  struct Call {
    LayoutCall effect;
    StoppedCall::Outcome outcome;
  };

  void shorten_moves(Range unmapped);
  UnmapResult result_of(Range reported, const Userfaultfd& faults) const;
  std::vector<Range> really_unmapped(Range reported, PageMap& map);
  bool ends_a_move(Range unmapped) const;
  bool is_entangled() const;
  bool has_call(Range unmapping, StoppedCall::Outcome outcome);
  bool was_stopped(const Change& change);
  const std::vector<Call>& calls();

  const Tracer::PtraceStop& stop_;
  const MemoryView* const view_;
  std::optional<Change> first_;
  std::vector<Range> vacancies_;  // Without those that a move may have left.
  std::vector<Change> changes_;   // Without the first.
  std::vector<Remapped> moves_;   // Including the first.
  std::vector<UnmapResult> unmap_results_;
  std::optional<std::vector<Call>> calls_;  // Asked for only at need: the threads must stop first.
};

// The parts of the range that may be registered, one for each mapping.
std::vector<Range> survivors_in(Range range, const MemoryView& view, const Userfaultfd& any);

}  // namespace spillway::pager
