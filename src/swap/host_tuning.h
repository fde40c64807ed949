#pragma once

#include "swap/settings.h"

// The settings of the whole host that are changed for as long as its swap is on. docs/swap.md lists
// them, and journal/larger-folios.md has what they gain.
namespace spillway::swap {

// Call it once the folder has been created. One that this kernel
// lacks is left out, and one that it refuses is logged.
void tune_host(const Settings& settings);
// On cgroup v2 with a vm.swappiness of 0, no page can leave a container that is at its limit.
bool lacks_swappiness();
Status ensure_swappiness(const Settings& settings);
// Gives the host its own values back, whichever process changed them.
void restore_host();

// For people: each setting that is not as the host had it.
std::vector<std::string> describe_host_tuning();

}  // namespace spillway::swap
