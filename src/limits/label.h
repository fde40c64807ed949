#pragma once

#include <map>

#include "container/cgroups/cgroup.h"
#include "control/messages.h"

namespace spillway::limits {

// What a container has asked of Spillway and its cgroup's own files cannot say. It is JSON in the
// cgroup's attribute trusted.spillway.label, and is written when the container asks. One that has
// opted in by its swap allowance alone has none.
struct Label {
  std::string agent;  // See agent_name().
  std::string name;
  PodContainer pod;
  Supervisor supervisor = Supervisor::kNone;
  // The most to keep resident, without a loan. Zero if only the owner's limit says that.
  uint64_t resident = 0;
  uint64_t total = 0;  // Where `run` kills its job. Zero for nowhere.
  // What the files that Spillway writes held before, by their names.
  std::map<std::string, std::string> original;

  // Then the cgroup is Spillway's own, and so are its limits.
  bool is_job() const { return supervisor == Supervisor::kRun; }
};

Status write_label(const Path& cgroup, const Label& label);
std::optional<Label> read_label(const Path& cgroup);
void remove_label(const Path& cgroup);

// The same for every way to spell the socket's path.
std::string agent_name(const Path& agent_socket);

// The cgroups that are labelled for the agent with this socket.
std::vector<Path> find_labelled(const Path& agent_socket);

}  // namespace spillway::limits
