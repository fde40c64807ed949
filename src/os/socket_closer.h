#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "env/clock.h"
#include "os/fd.h"

namespace spillway {

// Runs `close`, but leaves the last reference to each file that it closes with a thread that is
// exiting. Whatever the kernel then waits for keeps only that thread waiting, and an exiting
// thread never lingers over a socket. Returns a pidfd of that thread, if one could be had.
Fd close_without_waiting(const std::function<void()>& close);

// Closes sockets in which a stranger may have left descriptors, with one such thread at a time: a
// stranger can keep it from ever exiting, as with a pipe whose lock is held.
class SocketCloser {
 public:
  // `on_change` hears when many sockets have come to wait for that thread, and when they are gone.
  SocketCloser(Clock& clock, std::function<void(bool is_behind)> on_change);
  ~SocketCloser();

  void close(Fd socket);

 private:
  void close_waiting();

  Clock& clock_;
  std::function<void(bool)> on_change_;
  std::vector<Fd> waiting_;
  Fd thread_;
  bool is_behind_ = false;
  std::unique_ptr<Timer> retry_;
};

}  // namespace spillway
