#pragma once

#include <vector>

#include "base/result.h"
#include "os/fd.h"

namespace spillway::swap {

// A loop device's FUSE connection ends for good with the last process that has it open. With this
// the agent has each open too, so that the pages outlive a server and a standby that die together.
class DescriptorKeeper {
 public:
  // Copies them from the running server, unless it has this swap's already or there are none.
  void keep(uint32_t areas);
  void let_go() { kept_.clear(); }

 private:
  std::vector<Fd> kept_;
};

// Copies what a DescriptorKeeper has, one for each area. Fails if its process has died.
Result<std::vector<Fd>> copy_kept_descriptors();

}  // namespace spillway::swap
