#pragma once

#include <sys/types.h>

#include "base/clock.h"
#include "base/result.h"
#include "os/fd.h"

namespace spillway {

// Counts the processor time of a process and of all that it starts from now on, whether or not
// anybody waits for them. The kernel stops counting a process that runs a setuid program. Each
// context switch of a counted thread takes about 0.6 µs longer. See journal/job-cpu-time.md.
class ProcessTreeClock {
 public:
  // The process must have one thread. Fails where perf_event_open is not allowed.
  static Result<ProcessTreeClock> start(pid_t process);

  Duration used() const;

 private:
  explicit ProcessTreeClock(Fd counter) : counter_(std::move(counter)) {}

  Fd counter_;
};

}  // namespace spillway
