#pragma once

#include "pager/spaces/changes.h"
#include "pager/spaces/page_map.h"
#include "pager/spaces/process_handle.h"

// A process that is killed inside a change of layout takes its event along, and another may share
// its memory. Nothing tells of that. It shows only as cold pages that have lost their markers, and
// after a move as markers where the map has no cold page.
namespace spillway::pager {

// Whether these pages, which are about to be filled, are not as the map has them. It needs no lock.
bool has_markers(ProcessHandle& process, Range pages_of_zeros);
bool lacks_markers(ProcessHandle& process, Range marked_pages);

// Those that the map knows to stand for zeros, unless a change is under way. It needs the
// LayoutLock exclusively, and the map must show all events that have been read.
void remove_outlived_markers(ProcessHandle& process, PageMap& map);

// Whether one of the moves has landed on cold pages that nothing is known to have taken away.
bool lands_on_cold_pages(const Changes& changes, PageMap& map);

enum class Audit : uint8_t {
  kDone,
  kUnsteady,   // The layout was not at rest.
  kPostponed,  // It can tell only once the map shows the changes.
};

// Holds all of the process's markers against the map, which does not show `changes` yet. It adds a
// move that explains the difference to those. If none does, the pages at the unknown markers count
// as lost. It needs the LayoutLock exclusively.
Audit audit_markers(ProcessHandle& process, PageMap& map, Changes& changes);

}  // namespace spillway::pager
