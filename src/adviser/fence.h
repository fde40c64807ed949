#pragma once

#include <string>
#include <vector>

#include "os/file.h"

namespace spillway::adviser {

bool host_has_cgroup_v2();

// Keeps the host's swap closed to every cgroup that is not opted in: see docs/swap.md. All that it
// must remember is in attributes of the cgroups, so any process can take up another's work.
class Fence {
 public:
  explicit Fence(const Path& agent_socket);

  // Closes swap to all, before it is turned on.
  Status raise() const;
  // Gives every cgroup its own setting back. It does nothing where raise() has done nothing.
  void lift() const;

  // Whether this agent's keep() and admit() do anything.
  Status start_upkeep() const;
  void end_upkeep() const;
  bool has_upkeep() const;

  // Leaves swap open to these cgroups alone, whatever has been made or written since the last call.
  void keep(const std::vector<Path>& containers) const;
  // The same with one more, which first gets its own setting back.
  void admit(const Path& newcomer, std::vector<Path> containers) const;

 private:
  struct Openings;

  Status close_beneath(const Path& parent, const Openings& openings) const;

  const std::string agent_;
  const Path root_;
  const bool is_version1_;
};

}  // namespace spillway::adviser
