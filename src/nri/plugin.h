#pragma once

#include <functional>

#include "base/pod_container.h"
#include "nri/grant.h"
#include "os/file.h"

namespace spillway::nri {

// A container with an allowance, whose cgroup exists.
struct StartedContainer {
  pid_t process = 0;
  PodContainer names;
  uint64_t resident = 0;
};

// The plugin's view of the node. None of these may block: the runtime waits only 2 s for an answer.
struct Node {
  std::function<NodeSettings()> settings;
  std::function<bool()> has_swap;
  std::function<void()> ask_for_swap;
  std::function<void(const StartedContainer&)> on_start;
  Path shown_limits;  // For the files that a container reads as its limits, until it starts.
};

// Turns pods' annotations into swap allowances in the runtime's own record of each container, when
// it is created and whenever it is resized. It writes no cgroup, and never changes a memory limit.
// One serves one connection.
class Plugin {
 public:
  explicit Plugin(Node node) : node_(std::move(node)) {}

  // A Handler: see connection.h.
  Result<std::string> handle(std::string_view method, const std::string& argument);

  // Whether the runtime has listed all its containers, and so will ask about each new one.
  bool is_synchronized() const { return is_synchronized_; }

 private:
  Node node_;
  std::string inventory_;  // The encoded parts so far.
  bool is_synchronized_ = false;
};

}  // namespace spillway::nri
