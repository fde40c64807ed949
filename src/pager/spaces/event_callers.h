#pragma once

#include <map>
#include <vector>

#include "container/procfs.h"
#include "pager/spaces/process_handle.h"

namespace spillway::pager {

// A thread that has changed the layout needs microseconds to queue its event and fall asleep. So
// this waits until the thread sleeps, or has had far more of a processor than that.
std::optional<SleepingCall> await_sleep(pid_t thread);

// Finds the calls whose events are about to be read. An event does not name its thread, and reading
// it lets that go, so whatever has to happen before the call returns must begin earlier. It is for
// one stretch of reading, and needs the LayoutLock exclusively.
class EventCallers {
 public:
  struct Caller {
    pid_t process;
    pid_t thread;
    SleepingCall call;
  };
  struct Found {
    std::vector<Caller> callers;  // All that are asleep in mmap(), mremap() or madvise().
    // Reading one event wakes the threads of all, and one of those shows no call until it has run.
    // So after that, these are the threads that were running.
    std::map<pid_t, Caller> maybe_woken;
    std::vector<pid_t> workers;  // Those of an io_uring that wait with an event.
    bool has_vfork = false;      // A thread waits for such a child.
    bool alone = false;          // No other thread runs in this memory.
    bool may_read = true;        // False if no event is on its way after all.
  };

  // Unless it is to be thorough, it looks only once, and only at a process of few threads.
  EventCallers(ProcessHandle& process, bool thorough) : process_(process), thorough_(thorough) {}

  // For when a message has just been seen. `forks` have been read, and wait at the fork barrier.
  Found before_read(size_t forks);
  void after_event();

 private:
  enum class Wait : uint8_t { kOther, kForReader, kForPageInMove };

  std::vector<Caller> list_threads();
  Wait look_at(Caller thread, Found& found) const;

  ProcessHandle& process_;
  const bool thorough_;
  ptrdiff_t events_known_ = 0;  // Unread ones whose threads have been seen.
  bool has_read_event_ = false;
};

}  // namespace spillway::pager
