#pragma once

#include <sys/types.h>

#include <span>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "os/file.h"

namespace spillway {

// A frozen cgroup, of version 2 if that is mounted. A child that is forked into it has run no
// instruction for as long as it stays. A fork chooses the child's cgroup only after it has copied
// the memory, so there is still time to make one. Forks that overlap share it, and it thaws with
// the last of them.
class FreezerCgroup {
 public:
  static Status check_support();
  // Makes one beneath the process's own cgroup, and moves the process in. That takes some
  // milliseconds, and interrupts its calls as SIGSTOP would, unless it is under a PtraceStop.
  static Result<FreezerCgroup> around(pid_t parent);
  // For a fork that names the child's cgroup.
  static Result<FreezerCgroup> in(const Path& cgroup);
  // The parents that may have gone in or come out since then.
  static std::vector<pid_t> moved_since(Instant start);
  // Where around() would put each. For tidying up after a pager that has died.
  static std::vector<Path> places_for(std::span<const pid_t> parents);
  // Whoever is still there goes back, and thaws.
  static void remove(const Path& place);

  FreezerCgroup(FreezerCgroup&& other) noexcept
      : path_(std::exchange(other.path_, {})), parent_(other.parent_) {}
  ~FreezerCgroup();

  bool has(pid_t child) const;
  // From now on, the parent could move its child out.
  void release_parent() const;

 private:
  FreezerCgroup(Path path, pid_t parent) : path_(std::move(path)), parent_(parent) {}

  Path path_;
  pid_t parent_;  // Zero if the cgroup is not ours.
};

}  // namespace spillway
