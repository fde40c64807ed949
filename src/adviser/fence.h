#pragma once

#include <map>
#include <string>
#include <vector>

#include "adviser/foreign_writes.h"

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
  void keep(const std::vector<Path>& containers);
  // The same with one more, which first gets its own setting back.
  void admit(const Path& newcomer, std::vector<Path> containers);

 private:
  struct Openings;

  // Reading cannot tell an owner's zero from the fence's own, so keep() watches what is closed.
  struct Closed {
    Closed(Path cgroup, const char* file) : path(std::move(cgroup)), writes(path / file) {}

    Path path;
    ForeignWrites writes;
    bool is_seen = true;
    bool was_just_opened = false;  // By a write whose event may be late.
  };

  Status close_beneath(const Path& parent, const Openings& openings);
  void keep_closed(const Path& cgroup, bool is_open);
  void notice_bans(bool is_kept_up);

  const std::string agent_;
  const Path root_;
  const bool is_version1_;
  std::map<std::pair<dev_t, ino_t>, Closed> closed_;
  std::string raising_;
};

}  // namespace spillway::adviser
