#pragma once

#include <future>
#include <map>

#include "container/cgroups/cgroup.h"

// On cgroup v2, pages that may not leave a cgroup inside a container would keep the whole container
// throttled. So such a cgroup's memory.swap.max is lifted, and the adviser holds it to the sum of
// its two limits instead. See journal/bug-1100-inner-runaway.md.
namespace spillway::adviser {

// Those whose memory.max add up to half of the `resident` size keep their settings.
// Their memory.min is lifted too, once what it protects nearly fills that size.
void lift_inner_limits(const Cgroup& container, uint64_t resident);
void restore_inner_limits(const Cgroup& container);

// Does the OOM killer's work for the cgroups whose limits on swap are lifted.
class InnerOomKiller {
 public:
  struct Choice {
    pid_t victim;
    uint64_t mapped_bytes;  // By all who could have been chosen.
  };

  // Kills in one that is past its own limits, once its last victim has gone. Returns whether the
  // container is about to shrink, or just has, so that earlier readings are no ground for a kill.
  bool relieve(const Cgroup& container);
  // Then call that at every look.
  bool is_busy() const { return choice_.valid() || victim_; }
  // What that cgroup held until the kill. Its victim may never end, and excuses no more than this.
  uint64_t runaway_bytes() const { return runaway_bytes_; }

 private:
  using Excuses = std::map<ino_t, uint64_t>;

  void examine(const Path& path, const Excuses& earlier);
  void kill(const Cgroup& container, Choice choice);

  // Past this total, while a thread chooses among its processes.
  std::optional<Cgroup> inner_;
  uint64_t total_ = 0;
  uint64_t runaway_bytes_ = 0;
  std::future<Choice> choice_;
  Fd victim_;
  // By cgroup: how far a victim's tmpfs files had taken it past its limits. The kernel would have
  // stopped them sooner, so nobody else is killed for that. It lasts until the cgroup fits again.
  Excuses excused_;
};

}  // namespace spillway::adviser
