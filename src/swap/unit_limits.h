#pragma once

#include <vector>

#include "adviser/record.h"

namespace spillway::swap {

// Tells systemd of each limit that has risen since its record was read, if the cgroup is a unit's.
// Its next reload would otherwise lower that again, and the kernel would kill. Failures are logged.
void tell_systemd_of_raised_limits(const std::vector<adviser::Record>& records);

}  // namespace spillway::swap
