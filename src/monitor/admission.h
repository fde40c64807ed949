#pragma once

#include "limits/label.h"

namespace spillway::monitor {

// What limits::opt_in() is to be given.
struct Admission {
  Path cgroup;
  limits::Label label;
  std::optional<uint64_t> allowance;
};

// The allowance of a container that may use `total_multiple` times its limit. Zero is for no end.
uint64_t default_allowance(uint64_t limit, uint32_t total_multiple);

// Fails if this host cannot give what the request asks for. All of a host's containers share its
// volumes, and so the protection and the limits in its `terms`. It changes nothing.
Result<Admission> plan_admission(const AttachRequest& request, const Terms& terms,
                                 uint32_t total_multiple, const Path& agent_socket);

}  // namespace spillway::monitor
