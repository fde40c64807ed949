#pragma once

#include "pager/shared/shared_objects.h"
#include "pager/spaces/space_registry.h"

// Reaching every mapping of a shared object, while processes fork and move their mappings.
namespace spillway::pager {

// Has `visit` see each live space, and each child that is forked meanwhile, until it has returned
// true for all of them. A fork that comes later copies what the visit has done to its parent.
// False if that took longer than `patience`.
bool visit_every_space(const SpaceRegistry& spaces, Duration patience,
                       const std::function<bool(PagedSpace&, const MemoryView&)>& visit);

// Runs `action` so that the layout is the same from its beginning to its end, and again as often
// as that takes. It takes the LayoutLock.
void with_steady_layout(PagedSpace& space, const std::function<void()>& action);

// The process's mappings of an evictable object, in order. The list is complete only within
// with_steady_layout().
std::vector<SharedMapping> mappings_of(const SharedObject& object, const SharedObjects& objects,
                                       PagedSpace& space, const MemoryView& view);

// Opens the file behind an anonymous shared mapping of the thread's, for reading and writing.
Result<Fd> open_shared_file(pid_t thread, const Mapping& mapping);

}  // namespace spillway::pager
