#pragma once

#include "base/result.h"
#include "os/file.h"

namespace spillway {

// The right to make a memory cgroup for a job of the calling process. Make the new cgroup while
// this lives: it keeps other callers from undoing the arrangement.
class Delegation {
 public:
  // Inside the caller's own cgroup. Version 2 lets a cgroup pass a controller down only while it
  // holds no process itself. So those processes move into a leaf, under the same limits as before,
  // and move back when the last job there has gone. Version 1 needs none of this.
  static Result<Delegation> inside(const Path& own_cgroup);
  // Version 2 only: in a cgroup beside the caller's own, which has a copy of its limits, and which
  // all jobs of that caller's cgroup share.
  static Result<Delegation> beside(const Path& own_cgroup);
  // Undoes either, if no job is left in `parent`.
  static void end_if_unused(const Path& parent);

  // Where inside() moves the processes of `parent`.
  static Path leaf_of(const Path& parent);
  // Where a process of this cgroup was before inside() moved it.
  static Path origin_of(const Path& own_cgroup);
  // `parent` itself, and if beside() made it, all that beside() has made next to it.
  static std::vector<Path> parents_like(const Path& parent);

  const Path& parent() const { return parent_; }

 private:
  Delegation(Path parent, Fd lock) : parent_(std::move(parent)), lock_(std::move(lock)) {}

  Path parent_;
  Fd lock_;
};

}  // namespace spillway
