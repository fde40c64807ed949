#pragma once

#include <optional>
#include <vector>

#include "container/memory/layout_calls.h"
#include "container/tracing/tracer.h"
#include "pager/spaces/layout_race.h"

namespace spillway::pager {

// The changes that were heard of while a process was held, and how far they can be believed.
//
// The kernel reports an unmapping even if the call goes on to fail and puts the mappings back, as
// mmap(MAP_FIXED) does when it is refused the memory. So what is still registered afterwards has
// been put back, or moved there, or grown into by a neighbour, or registered by us. Only the call's
// result tells them all apart.
class RaceEvidence {
 public:
  using Change = LayoutRace::Change;
  using Remapped = LayoutRace::Remapped;

  // `view` is null if the process has gone. `first` was read before the hold, so its thread may
  // have gone on to its next call. `vacancies` were seen before the hold.
  RaceEvidence(const Tracer::PtraceStop& stop, const MemoryView* view, std::optional<Change> first,
               std::vector<Range> vacancies);

  void add(const Change& change);
  // Must come after the last add(), and holds good if the layout is then still at rest.
  void look(PageMap& map, const Userfaultfd& faults);

  // `first`, if that was a move.
  std::optional<Remapped> opener() const;
  // What went, if `first` was an unmapping. Like the next, it takes the map as it was before all
  // the changes, and loses the pages there of which there is no telling.
  std::vector<Range> prelude(PageMap& map);
  // The others, with each unmapping narrowed to what went.
  std::vector<Change> confirmed(PageMap& map);

  // A hold misses the threads that a debugger has, and those of a process that shares the memory.
  // Their calls can follow one another, and then nothing is known of these pages afterwards.
  std::vector<uintptr_t> pages_out_of_order(PageMap& map, bool forked);

 private:
  struct Aftermath {
    Range reported;
    std::vector<Range> stayed;
    bool put_back = false;
  };
  struct Call {
    LayoutCall effect;
    StoppedCall::Outcome outcome;
  };

  void shorten_moves(Range unmapped);
  Aftermath aftermath_of(Range reported, const Userfaultfd& faults) const;
  std::vector<Range> what_went(Range reported, PageMap& map);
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
  std::vector<Remapped> moves_;   // With it.
  std::vector<Aftermath> aftermaths_;
  std::optional<std::vector<Call>> calls_;  // Asked for only at need: the threads must stop first.
};

// The parts of the range that may be registered, one for each mapping.
std::vector<Range> survivors_in(Range range, const MemoryView& view, const Userfaultfd& any);

}  // namespace spillway::pager
