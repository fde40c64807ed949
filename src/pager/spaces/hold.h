#pragma once

#include <functional>
#include <map>
#include <optional>

#include "pager/spaces/event_callers.h"

namespace spillway::pager {

// Keeps the threads of an address space from making a second call while the events of their first
// are read. Those that a debugger has, and those of another process in the same memory, stay loose.
class Hold {
 public:
  explicit Hold(ProcessHandle& process);

  bool is_complete() const { return loose_.empty(); }
  // After the event of a move. No call that acts on its result can then be reported ahead of one
  // that came before it.
  void after_move();
  // For when events keep coming: stops the processes that have one queued, which still count as
  // loose. No others, since stopping a child of vfork can wait for its exec.
  void stop_busy_sharers();
  // Before a read that may let a loose thread leave its call.
  void note_loose_calls();
  // Whether a thread is in such a call, or was when it was last seen before it got loose.
  bool shows_call(const std::function<bool(const SleepingCall&)>& is_such);
  // For a range whose unmapping has been reported, and that is registered all the same. Whether a
  // thread's call shows that it has failed.
  bool shows_failure(Range range);
  // Keeps the process stopped for this long, even if the hold ends sooner.
  void linger(Duration duration) const;

 private:
  void note_calls_in(std::span<const pid_t> processes);
  bool has_had_ample_time(pid_t thread, bool is_new_look);

  ProcessHandle& process_;
  std::optional<Tracer::PtraceStop> stop_;            // Unless the process has gone.
  std::vector<pid_t> loose_;                          // Processes.
  std::map<pid_t, EventCallers::Caller> last_calls_;  // By thread.
  std::map<pid_t, TaskStat> running_since_;           // Likewise.
  std::vector<Range> mapped_over_;
  std::map<pid_t, Tracer::PtraceStop> sharer_stops_;
};

}  // namespace spillway::pager
