#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/result.h"
#include "os/fd.h"

namespace spillway {

// Keeps userfaultfds open for as long as a process or any child forked from it exists, even if
// every process of ours is killed at once. It is an io_uring that can do no I/O: a ring holds on to
// the files registered with it, a mapping holds on to the ring, and a child inherits the mapping.
// Thread-safe.
class FdKeepAlive {
 public:
  // The error gives the remedy.
  static Result<std::shared_ptr<FdKeepAlive>> create();

  // For each process to map.
  const Fd& ring() const { return ring_; }

  void add(const Fd& descriptor);
  // Call it before closing the descriptor, but only once its memory has gone.
  void release(const Fd& descriptor);
  // Releases all, and any that are added later. For when no page is out, nor ever will be again.
  void retire();

  uint64_t id() const;
  // The processes that map the ring with this id, in whatever cgroup. It looks at the whole host.
  static std::vector<pid_t> holders_of(uint64_t id);

 private:
  explicit FdKeepAlive(Fd ring) : ring_(std::move(ring)) {}

  bool put(size_t place, int descriptor);

  const Fd ring_;
  std::mutex mutex_;
  std::vector<int> held_;  // As in the ring's table, up to the last place ever used.
  bool retired_ = false;
};

}  // namespace spillway
