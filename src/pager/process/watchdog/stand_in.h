#pragma once

#include <future>

#include "container/cgroups/freezer.h"
#include "container/cgroups/oom_shield.h"
#include "pager/process/cgroups/setting_changes.h"
#include "pager/process/watchdog/pager_record.h"

namespace spillway {

// The watchdog's part while its pager is stopped. At the limit, version 1 fails system calls and
// version 2 kills, so a container that nears it is frozen. It is the pager that thaws it, once it
// has its threads in hand and can complete the calls that were cut short.
class StandIn {
 public:
  static constexpr Duration kTakeOverWithin = 3s;

  StandIn(const Cgroup& cgroup, const PagerRecord& record, pid_t pager);

  // Returns when the pager has died, and leaves the container thawed.
  void serve(const Fd& pager_handle);

 private:
  int64_t room_above_alarm() const;
  void review(bool stopped, Instant now);
  void freeze();
  void thaw();
  bool keep_alarm_set();

  const Cgroup& cgroup_;
  const PagerRecord& record_;
  const pid_t pager_;
  Freezer freezer_;
  std::optional<OomShield> shield_;
  // Version 2 has one cgroup.freeze for us and for the container's owner. The last to write has it.
  Fd freeze_writes_;
  bool cannot_freeze_ = false;
  Instant stopped_at_{};  // When the pager was last seen stopped.

  Fd alarm_;
  std::optional<SettingChanges> changes_;  // Version 1 only, like the rest.
  uint64_t alarm_limit_ = 0;
  Instant limit_changed_at_{};
  uint64_t last_limit_ = 0;
  std::future<Fd> next_alarm_;
};

bool is_stopped(pid_t process);

}  // namespace spillway
