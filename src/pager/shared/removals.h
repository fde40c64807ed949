#pragma once

#include "pager/shared/shared_objects.h"

namespace spillway::pager {

// For an event of madvise() that has just been read, with the `event_lock` held exclusively since
// before that. MADV_REMOVE empties shared pages and MADV_DONTNEED leaves them as they are, yet both
// send the same event, and the kernel acts only afterwards. So this waits until it has acted, and
// each object's PunchDetector then shows what it did. No page leaves or comes back meanwhile.
void await_advice(SharedObjects& objects, const Cgroup& cgroup, ProcessHandle& process,
                  Range advised);

}  // namespace spillway::pager
