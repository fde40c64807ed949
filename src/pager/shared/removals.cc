#include "pager/shared/removals.h"

#include <csignal>
#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kPauseBetweenLooks = 20us;
constexpr Duration kStopThreadsAfter = 200us;
// At least 20 ms on a processor, where the way from the event to the punch takes microseconds.
constexpr uint64_t kAmpleTicks = 3;

// All that may run in this memory. A child that has no name yet could be any of the container's.
std::vector<pid_t> threads_in(const Cgroup& cgroup, ProcessHandle& process) {
  const auto known = process.any_thread();
  std::vector<pid_t> threads;
  for (const pid_t member : known ? process.processes_sharing(*known) : cgroup.processes()) {
    std::ranges::copy(threads_of(member), std::back_inserter(threads));
  }
  return threads;
}

// The event does not name its thread, which may also be an io_uring's worker, or a child of vfork.
// But reading the event has woken that thread, and it does not sleep again before it has asked for
// the file's lock. So this waits until each thread has been seen asleep. Those that keep running
// are stopped, and one that cannot be has to have run for long enough.
void await_sleep_of_each_thread(const Cgroup& cgroup, ProcessHandle& process) {
  std::vector<pid_t> threads = threads_in(cgroup, process);
  std::map<pid_t, uint64_t> first_ticks;
  const auto is_past = [&](pid_t thread) {
    const auto stat = thread_stat(thread);
    if (!stat) {
      return ::kill(thread, 0) < 0 && errno == ESRCH;
    }
    const uint64_t ticks = stat->user_ticks + stat->system_ticks;
    // A thread that has been woken shows as 'D' once more, and can be preempted so.
    const auto call = stat->state == 'D' ? sleeping_call(thread) : std::nullopt;
    return (stat->state != 'R' && stat->state != 'D') || (call && !call->gone) ||
           ticks >= first_ticks.try_emplace(thread, ticks).first->second + kAmpleTicks;
  };
  std::optional<Tracer::PtraceStop> stop;
  const Instant start = monotonic_now();
  while (std::erase_if(threads, is_past), !threads.empty() && !process.gone()) {
    if (!stop && process.pid() != 0 && monotonic_now() - start > kStopThreadsAfter) {
      stop.emplace(process.stop_threads());
    }
    std::this_thread::sleep_for(kPauseBetweenLooks);
  }
}

}  // namespace

void await_advice(SharedObjects& objects, const Cgroup& cgroup, ProcessHandle& process,
                  Range advised) {
  // An event concerns one mapping. Only private memory counts as registered here.
  if (process.is_surely_registered(Range::of_pages(advised.start, 1))) {
    return;
  }
  const auto view = process.lasting_view();
  const auto found = view ? view->mapping_from(advised.start) : std::nullopt;
  const bool still_mapped = found && found->range.contains(advised.start);
  const auto mapping = still_mapped ? objects.resolve(*found) : std::nullopt;
  if (!process.gone()) {
    await_sleep_of_each_thread(cgroup, process);
  }
  if (mapping) {
    const uint64_t first = mapping->position_of(advised.start);
    mapping->object->settle_removal({first, first + advised.bytes()});
    return;
  }
  if (!process.gone()) {
    for (const SharedObjects::Pointer& object : objects.all()) {
      object->settle_removal({});
    }
  }
  objects.may_have_removed_pages = true;
}

}  // namespace spillway::pager
