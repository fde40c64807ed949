#pragma once

#include <string>

#include "control/messages.h"

namespace spillway {

// The status in Prometheus's text format.
std::string format_metrics(const HostStatus& status);

// What the metrics port may tell, since it asks nobody who they are. Unless it `shows_pods`, a
// pod's container goes by its cgroup's name.
HostStatus for_strangers(HostStatus status, bool shows_pods);

}  // namespace spillway
