#pragma once

#include <list>

#include "limits/label.h"
#include "monitor/limit_writer.h"

namespace spillway::monitor {

// Takes over the containers of a release that kept a record in trusted.spillway, and had put limits
// of its own in their owners' place. No call waits for swap. What is left to do stays in the
// cgroups' attributes, so the next agent takes it up.
class Migration {
 public:
  // Labels and thaws the containers of the agent with this socket.
  void begin(const Path& agent_socket);

  // Gives each cgroup its owner's limit back once it fits under that. Call it now and then.
  void go_on(bool has_swap);

 private:
  // A container or a pod whose limit is still the old release's.
  struct Debt {
    Debt(Cgroup debtor, const char* kept_in) : cgroup(std::move(debtor)), attribute(kept_in) {}

    const Cgroup cgroup;
    const char* const attribute;
    uint64_t own_limit = 0;
    std::vector<uint64_t> imposed_limits;  // Any other has been written by the owner since.
    std::optional<uint64_t> own_high;      // Only for a container on cgroup v2.
    bool is_pod = false;
    LimitWriter writer{cgroup};
  };

  void take_over(const Path& path, const std::string& agent);
  static bool settle(Debt& debt, bool has_swap);

  std::list<Debt> debts_;
  std::vector<Path> drop_ins_;
};

}  // namespace spillway::monitor
