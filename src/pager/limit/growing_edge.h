#pragma once

#include "pager/process/memory/memory_view.h"

// Two mappings that have each had a page written can merge only if they were one before. Memory
// that is added beside a registered mapping starts as one of its own, so a process would gain a
// mapping each time that its new memory is registered. That does not happen if the last page on the
// side where it grows is left unregistered, for the kernel then extends that.
namespace spillway::pager {

// Whether a process with so many mappings is nearing vm.max_map_count.
bool is_short_of_mappings(size_t count);

// An anonymous mapping without such a page. The heap of brk() always keeps one. Other memory does
// only if `short_of_mappings`, since mremap() fails on a block that includes it.
Range without_growing_edge(const Mapping& mapping, const MemoryView& view, bool short_of_mappings);

}  // namespace spillway::pager
