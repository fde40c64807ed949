#pragma once

#include "base/result.h"
#include "os/file.h"

namespace spillway {

// The right to make a memory cgroup inside the caller's own.
//
// Version 2 lets a cgroup pass a controller down only while it holds no process itself, and a
// caller's usually holds at least its shell. So those processes move into a leaf, under the same
// limits as before, and move back when the last container there has gone. Version 1 needs none of
// this.
class Delegation {
 public:
  // Make the new cgroup while the result lives: it keeps other processes from undoing the
  // arrangement.
  static Result<Delegation> begin(const Path& own_cgroup);
  static void end_if_unused(const Path& parent);

  const Path& parent() const { return parent_; }

 private:
  Delegation(Path parent, Fd lock) : parent_(std::move(parent)), lock_(std::move(lock)) {}

  Path parent_;
  Fd lock_;
};

}  // namespace spillway
