#include "monitor/wait_watch.h"

#include <algorithm>

#include "container/procfs.h"

namespace spillway::monitor {
namespace {

constexpr Duration kWaitWorthTelling = 1s;

// One that sleeps outside any system call is in a fault. Inside one it may be, or waits for a disk.
bool has_thread_in_fault(const Cgroup& cgroup, bool calls_count) {
  const auto is_in_fault = [&](pid_t thread) {
    return thread_stat(thread).value_or(TaskStat()).state == 'D' &&
           (calls_count || sleeping_call(thread).value_or(SleepingCall{.number = 0}).number < 0);
  };
  return std::ranges::any_of(cgroup.processes(), [&](pid_t process) {
    return std::ranges::any_of(threads_of(process), is_in_fault);
  });
}

}  // namespace

WaitWatch::Wait WaitWatch::follow(const Cgroup& cgroup, const limits::Usage& usage,
                                  const Circumstances& seen, Instant now) {
  const limits::Usage last = std::exchange(last_, usage);
  const bool writes_stand_still = seen.is_full && usage.writeback != 0 &&
                                  usage.writeback == last.writeback &&
                                  usage.swapped == last.swapped && usage.paged_in == last.paged_in;
  if (!writes_stand_still && !seen.is_short_of_swap) {
    had_room_at_ = now;
  }
  if (usage.major_faults != last.major_faults || usage.swapped != last.swapped ||
      usage.swapped == 0) {
    threads_checked_at_ = now;
    waits_for_a_page_ = false;
  } else if (now - threads_checked_at_ >= kWaitWorthTelling) {
    threads_checked_at_ = now;
    waits_for_a_page_ = has_thread_in_fault(cgroup, seen.is_swap_being_read());
  }
  if (now - had_room_at_ >= kWaitWorthTelling) {
    return Wait::kForRoom;
  }
  return waits_for_a_page_ ? Wait::kForAPage : Wait::kNone;
}

}  // namespace spillway::monitor
