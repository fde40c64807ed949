#pragma once

#include <sys/types.h>

#include <span>

#include "base/result.h"
#include "os/fd.h"

namespace spillway {

// A subscription to the kernel's taskstats, which tells of each thread that exits. Unlike the
// process connector, it does so before any thread that joins it is woken, so the notices come in
// the order that the program saw. Nothing waits for one to be read.
class ExitNotices {
 public:
  struct Notice {
    pid_t process = 0;
    int wait_status = 0;
  };

  // Takes CAP_NET_ADMIN. Notices come only in the host's own PID and network namespaces.
  static Result<ExitNotices> subscribe();

  // Those of other processes may still come.
  void narrow_to(std::span<const pid_t> processes) const;
  // Does not wait. EAGAIN if there is none, and ENOBUFS if some have been dropped.
  Result<Notice> read() const;

 private:
  explicit ExitNotices(Fd socket) : socket_(std::move(socket)) {}

  Fd socket_;
};

}  // namespace spillway
