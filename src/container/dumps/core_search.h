#pragma once

#include <string_view>
#include <vector>

#include "os/file.h"

namespace spillway {

// Looks for a thread's core with paths as that thread understands them. The container makes the
// links on the way, and none of them leads out of its root.
class CoreSearch {
 public:
  explicit CoreSearch(pid_t thread);

  // Whatever a value of kernel.core_pattern may name, the newest first.
  std::vector<Path> candidates(std::string_view pattern) const;
  // With O_PATH and these flags.
  Fd open(const Path& path, int flags) const;

 private:
  Fd root_;
  Fd cwd_;
  Path cwd_name_;  // Relative to the root.
};

}  // namespace spillway
