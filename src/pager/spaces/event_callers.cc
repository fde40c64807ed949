#include "pager/spaces/event_callers.h"

#include <sys/syscall.h>

#include <algorithm>

namespace spillway::pager {
namespace {

constexpr size_t kFewThreads = 32;

}  // namespace

// Events are read oldest first. So once some threads have been seen to wait, as many events belong
// to threads that have been found in their calls.
std::vector<EventCallers::Caller> EventCallers::before_read(size_t forks) {
  std::vector<Caller> callers;
  if (events_known_ > 0) {
    return callers;
  }
  auto waiting = -static_cast<ptrdiff_t>(forks);
  for (const pid_t thread : list_threads()) {
    const auto call = sleeping_call(thread);
    if (!call || (call->number == SYS_futex && !call->is_of_a_worker())) {
      continue;
    }
    if (!call->is_of_a_worker() &&
        (call->number == SYS_mmap || call->number == SYS_mremap || call->number == SYS_madvise)) {
      callers.push_back({process_.pid(), thread, *call});
    }
    if (wait_channel(thread).starts_with("userfaultfd_event")) {
      ++waiting;
    }
  }
  events_known_ = std::max<ptrdiff_t>(waiting, 1);
  return callers;
}

std::vector<pid_t> EventCallers::list_threads() {
  std::vector<pid_t> threads;
  if (process_.any_thread()) {
    threads = threads_of(process_.pid());
  }
  if (const auto injected = process_.injected()) {
    std::erase(threads, injected->helper->id());
  }
  return threads.size() <= kFewThreads ? threads : std::vector<pid_t>();
}

}  // namespace spillway::pager
