#pragma once

#include "container/memory/memory_view.h"
#include "pager/spaces/layout_race.h"
#include "pager/spaces/process_handle.h"

// Helpers for the layout events that a userfaultfd reports, and for asking it what is registered.
namespace spillway::pager {

using Message = Userfaultfd::Message;
using Forked = Userfaultfd::Forked;
using Remapped = Userfaultfd::Remapped;
using Removed = Userfaultfd::Removed;
using Unmapped = Userfaultfd::Unmapped;
using Change = LayoutRace::Change;

// Neither a fault nor a fork.
bool is_change(const Message& message);
Change change_in(const Message& event);
// Of a removal or an unmapping.
Range range_of(const Change& change);

// Asks `faults` each time, so that must outlive it.
LayoutRace::Layout layout_of(const Userfaultfd& faults);
std::vector<Range> without(std::vector<Range> ranges, Range hole);

// The *vacancies*: ranges that begin with an evicted page and have no registered mapping. Such
// pages have been unmapped or moved. It looks at no more than `most_steps` mappings and gaps. `any`
// may be any userfaultfd of the process.
std::vector<Range> vacancies_in(PageMap& map, Range within, size_t most_steps,
                                const MemoryView& view, const Userfaultfd& any);
// Forgets the evicted pages that lie in no registered mapping. Nobody may read `faults` meanwhile.
void forget_unregistered_in(PageMap& map, Range within, const Userfaultfd& faults);

// Has `read_some` read messages until no event is on its way. The faults that it hands to its
// argument are not served: their threads are woken at the end, and fault again.
using FaultTaker = std::function<void(const Userfaultfd::Fault&)>;
void read_until_settled(const ProcessHandle& process,
                        const std::function<void(const FaultTaker&)>& read_some);

}  // namespace spillway::pager
