#pragma once

#include "os/file.h"

namespace spillway::monitor {

// A margin that nobody moves would hold its container under a limit that has since been raised, and
// slow down its kill at the end of its allowance. So a child process waits for this one to end, in
// whatever way, and then drops all margins.
class MarginDropper {
 public:
  MarginDropper();
  MarginDropper(const MarginDropper&) = delete;
  ~MarginDropper();  // Drops them, if it has ever been armed.

  // Starts the child, unless it runs.
  void arm();

 private:
  const Path program_;
  pid_t child_ = 0;
  Fd pipe_;
};

// The child: `spillway swap drop-margins`. It waits for the end of the pipe.
void drop_margins_after(const Fd& pipe);

}  // namespace spillway::monitor
