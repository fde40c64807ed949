#pragma once

#include <string>

#include "control/messages.h"

namespace spillway {

// The status in Prometheus's text format.
std::string format_metrics(const HostStatus& status);

}  // namespace spillway
