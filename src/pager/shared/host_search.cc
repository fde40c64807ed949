#include "pager/shared/host_search.h"

#include <sys/syscall.h>

#include <set>

#include "base/clock.h"
#include "base/text.h"
#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kCatchUpPatience = 2s;

Status visit_process(const Cgroup& cgroup, pid_t process, const SharerVisitor& visit) {
  pid_t thread = process;
  auto view = MemoryView::open(thread);
  if (!view || !view->mapping_from(0)) {
    thread = live_thread_of(process).value_or(0);  // The first may have exited.
    if (thread == 0) {
      return {};
    }
    view = MemoryView::open(thread);
  }
  if (view) {
    if (const std::vector<Mapping> found = view->anonymous_shared_mappings(); !found.empty()) {
      visit(process, thread, found);
    }
    return {};
  }
  // A security module may hide some of the host's processes for good.
  const int error = view.error().code;
  const bool hidden =
      (error == EACCES || error == EPERM) && std::ranges::count(cgroup.processes(), process) == 0;
  const bool gone = (error == ENOENT || error == ESRCH) && !live_thread_of(process);
  return hidden || gone ? Status()
                        : failure("process {} may map it too: {}", process, view.error().message);
}

// The last word of either file.
Result<pid_t> read_id(const Path& path) {
  TRY_ASSIGN(const std::string text, read_file(path));
  const auto id = static_cast<pid_t>(to_number(std::string_view(text).substr(text.rfind(' ') + 1)));
  return id > 0 ? Result<pid_t>(id) : failure("cannot understand {}", path.string());
}

Result<pid_t> newest_id() {
  return read_id("/proc/loadavg");
}

// Not if the id is a thread's, or nobody's.
bool may_be_process(pid_t id) {
  const Fd handle(static_cast<int>(::syscall(SYS_pidfd_open, id, 0)));
  return handle || (errno != ESRCH && errno != EINVAL && errno != ENOENT);
}

}  // namespace

// On a busy host no list of the processes is still complete by the time that it has been read. But
// ids are given out in order, so following them catches up as soon as there is a lull of some
// microseconds. The second list is there to leave the ids no time to come full circle.
Status visit_sharers_on_host(const Cgroup& cgroup, const SharerVisitor& visit,
                             const std::function<Status()>& midway) {
  TRY_ASSIGN(const pid_t end_of_ids, read_id("/proc/sys/kernel/pid_max"));
  pid_t reached = 0;
  std::set<pid_t> seen;
  for (int lists = 0; lists < 2; ++lists) {
    TRY_ASSIGN(reached, newest_id());
    const std::vector<pid_t> processes = all_processes();
    if (std::ranges::count(processes, ::getpid()) == 0) {
      return failure("the host's processes cannot be listed");
    }
    for (const pid_t process : processes) {
      TRY(seen.insert(process).second ? visit_process(cgroup, process, visit) : Status());
    }
    TRY(lists == 0 ? midway() : Status());
  }
  for (const Instant deadline = monotonic_now() + kCatchUpPatience; monotonic_now() < deadline;) {
    TRY_ASSIGN(const pid_t newest, newest_id());
    if (newest == reached) {
      return {};
    }
    while (reached != newest) {
      reached = (reached + 1) % std::max(end_of_ids, newest + 1);
      TRY(may_be_process(reached) ? visit_process(cgroup, reached, visit) : Status());
    }
  }
  return failure("the host starts processes faster than they can be examined");
}

}  // namespace spillway::pager
