#pragma once

#include <sys/types.h>

#include <optional>

#include "pager/process/process_events.h"

namespace spillway {

// Notices of every core dump on the host, from the kernel's process connector. Nothing waits for a
// notice to be read.
class DumpNotices {
 public:
  struct Notice {
    enum Kind : uint8_t {
      kAboutToDump,  // If its limits allow.
      kHasDumped,    // One comes for each thread.
      kOverflow      // Some have been dropped.
    };
    Kind kind;
    pid_t thread = 0;
    pid_t process = 0;
    pid_t parent = 0;
  };

  // Works only in the host's own PID and network namespaces.
  static Result<DumpNotices> subscribe();

  const Fd& fd() const { return events_.fd(); }
  // Does not wait.
  std::optional<Notice> read() const;

 private:
  explicit DumpNotices(ProcessEvents events) : events_(std::move(events)) {}

  ProcessEvents events_;
};

}  // namespace spillway
