#pragma once

#include <sys/types.h>

#include <utility>

#include "base/result.h"
#include "os/file.h"

namespace spillway {

// Keeps one thread from running its program's code, without ptrace and so even under a debugger. A
// call that has begun runs on. The thread is meanwhile in a frozen cgroup beneath its own, of
// version 2, and the process's other threads are not disturbed. It takes some milliseconds.
class FrozenThread {
 public:
  // Fails unless the thread's cgroup can have threaded children: none of its others may be in use.
  static Result<FrozenThread> freeze(pid_t thread);

  FrozenThread(FrozenThread&& other) noexcept
      : thread_(other.thread_), freezer_(std::exchange(other.freezer_, {})) {}
  ~FrozenThread();

 private:
  FrozenThread(pid_t thread, Path freezer) : thread_(thread), freezer_(std::move(freezer)) {}

  pid_t thread_;
  Path freezer_;
};

}  // namespace spillway
