#pragma once

#include <functional>
#include <span>

#include "container/cgroups/cgroup.h"
#include "pager/process/memory/memory_view.h"

namespace spillway::pager {

using SharerVisitor = std::function<void(pid_t process, pid_t thread, std::span<const Mapping>)>;

// Visits each process on the host that has anonymous shared mappings, with one of its threads. That
// includes one whose parent forks it and exits during the search. If it fails, some may have been
// missed, for a reason that is likely to pass. `cgroup` is the container's.
//
// `midway` runs once all the older processes have been visited, and those born by its end are
// visited afterwards. If it fails, so does the search.
Status visit_sharers_on_host(const Cgroup& cgroup, const SharerVisitor& visit,
                             const std::function<Status()>& midway);

}  // namespace spillway::pager
