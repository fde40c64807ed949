#pragma once

#include "pager/spaces/layout_race.h"

// What a userfaultfd tells of a layout: the changes that it reports, and what it says when asked.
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
// Forgets the cold pages that lie in no registered mapping. Nobody may read `faults` meanwhile.
void forget_unregistered_in(PageMap& map, Range within, const Userfaultfd& faults);

}  // namespace spillway::pager
