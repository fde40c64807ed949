#pragma once

#include "container/cgroups/cgroup.h"

// At each reload systemd writes a unit's own limits back. A container with more in swap than its
// MemorySwapMax= could then page nothing out, and the kernel would kill it at once. So a paged unit
// has a drop-in under /run that lifts that limit, and that the reload itself reads.
namespace spillway::adviser {

// A user's manager, or a container's, may have a unit of the same name as one of the system's.
bool is_system_unit(const Path& cgroup);

// systemd puts an underscore before a name that the kernel might use, such as memory.service.
std::string unit_name_of(const Path& cgroup);

// It does nothing but for a unit of the system's own manager, on cgroup v2.
Status add_drop_in(const Cgroup& cgroup);
// The same for all of an agent's containers. Release 0.1.0 gave them none.
Status add_drop_ins(const Path& agent_socket);
// Unless a cgroup at that path has a record. That of the cgroup with the id `ended` does not count,
// since the kernel removes a cgroup's files well before its directory.
void remove_drop_in(const Path& cgroup, uint64_t ended = 0);
// The same for all, since containers may have ended while no agent ran.
void remove_stale_drop_ins();

}  // namespace spillway::adviser
