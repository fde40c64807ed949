#pragma once

#include "agent/config.h"

namespace spillway {

// The folder in which this agent's slabs outlast it. Empty for a modelled host that has none.
Path memory_folder_of(const AgentConfig& config);

// The folder in which its slabs outlast it on disk. A volume knows a donor by its address, so slabs
// are of no use to an agent at another.
Path slab_folder_of(const AgentConfig& config);

// The folders of earlier agents whose borrowers may reach this one at the same address, because
// one of the two listened on every address of the host.
std::vector<Path> slab_folders_of_same_port(const AgentConfig& config);

// Whether an agent with the settings `next` could lend on the slabs of one with `present`.
bool can_take_over_slabs(const AgentConfig& present, const AgentConfig& next);

// The most that this process can lend within the limits of its own cgroups. Slabs stay charged
// there when it is killed, so at such a limit every later agent would be killed too.
uint64_t lendable_within_own_cgroup();

}  // namespace spillway
