#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "os/file.h"

namespace spillway {

// Looks for a thread's core with paths as that thread understands them. The container makes the
// links on the way, and none of them leads out of its root.
class CoreSearch {
 public:
  explicit CoreSearch(pid_t thread);

  // The newest of whatever a value of kernel.core_pattern may name, the newest first.
  std::vector<std::string> candidates(std::string_view pattern) const;
  // With O_PATH and these flags.
  Fd open(const Path& path, int flags) const;

 private:
  void for_each_match(const Path& path, std::span<const Path> parts,
                      const std::function<void(const Path&)>& visit) const;

  Fd root_;
  Fd cwd_;
  Path cwd_name_;  // Relative to the root.
};

}  // namespace spillway
