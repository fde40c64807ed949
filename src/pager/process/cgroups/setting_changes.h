#pragma once

#include "container/cgroups/cgroup.h"

namespace spillway {

// Tells when somebody writes to any file of a cgroup, such as its limit. It belongs to the thread
// that made it, in which it blocks SIGSYS for good.
//
// It uses dnotify. With inotify, a host's many pagers would use up the 128 instances that root has
// by default, and systemd needs those.
class SettingChanges {
 public:
  // On a kernel without dnotify it never tells of anything.
  explicit SettingChanges(const Cgroup& cgroup);

  // Readable from a write until clear().
  const Fd& fd() const { return signals_; }
  void clear() const;

 private:
  Fd signals_;
  Fd folder_;
};

}  // namespace spillway
