#include "pager/spaces/stray_mappings.h"

namespace spillway::pager {

bool unregister_if_stray(PagedSpace& space, uintptr_t page) {
  const auto view = space.process().lasting_view();
  const auto stray_mapping = [&] {
    const auto mapping = view ? view->mapping_from(page) : std::nullopt;
    return mapping && mapping->range.contains(page) && !mapping->anonymous &&
                   mapping->shared_inode == 0
               ? mapping
               : std::nullopt;
  };
  if (!stray_mapping()) {
    return false;
  }
  // So that no other mapping takes its place.
  const Tracer::PtraceStop stop = space.process().stop_threads();
  const std::lock_guard lock(space.layout_lock());
  space.reader().settle_layout();
  const auto mapping = stray_mapping();
  return mapping && !space.process().layout_is_changing() &&
         space.process().uffd().unregister_range(mapping->range);
}

}  // namespace spillway::pager
