#pragma once

#include "pager/process/watchdog/pager_record.h"

namespace spillway {

// A local loan raises the cgroup's limit, and its owner does not know. If the owner then wrote a
// limit, even the one that it had written before, version 2 would kill and version 1 would refuse.
// And if it paused the container, no page could leave. So whoever opens the file for either, to
// write, is held there with fanotify until the loan has been paged out. The watchdog does the
// holding, so that a stopped pager holds no reader. For a writer, it resumes that pager.
class LimitGate {
 public:
  // The record must outlive it.
  static Result<LimitGate> create(const Cgroup& cgroup, const PagerRecord& record, pid_t pager);

  // For the pager: whether the limit is, or is about to be, above the configured one.
  void set_raised(bool raised) const;
  // Lets everybody through, for good.
  void abandon() const;
  // For a thread of the watchdog. It does not return.
  void serve(const Fd& pager_handle) const;

 private:
  LimitGate(const Cgroup& cgroup, const PagerRecord& record, pid_t pager, Fd events)
      : cgroup_(cgroup), record_(record), pager_(pager), events_(std::move(events)) {}

  void answer(const Fd& opened, uint32_t verdict) const;

  const Cgroup& cgroup_;
  const PagerRecord& record_;
  pid_t pager_;
  Fd events_;
};

}  // namespace spillway
