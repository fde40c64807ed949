#pragma once

#include "os/file.h"

namespace spillway {

// systemd learns of a death only when the last thread has ended, and a thread that waits for swap
// may do so until the service has been started again. So the service's main process is a watcher,
// which does nothing that could wait. Its child does the work.
//
// The watcher passes SIGINT, SIGTERM and SIGHUP on, and exits as soon as the child's descriptors
// are closed. The child is killed if the watcher is.
class Watcher {
 public:
  // Call it before anything is logged or any thread started. It returns in the child, with those
  // signals blocked, once no earlier child that was given the same folder has its descriptors.
  static Result<Watcher> start(const Path& folder);

  // Has the watcher call notify_ready().
  void notify_ready() const;
  // Has it exit with 0 even if this process's status comes late.
  void notify_success() const;

 private:
  explicit Watcher(int pipe) : pipe_(pipe) {}

  int pipe_;  // Only the end of the process closes it.
};

}  // namespace spillway
