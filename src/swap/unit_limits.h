#pragma once

#include <vector>

#include "adviser/record.h"

namespace spillway::swap {

// Tells systemd of each limit that has risen since its record was read, if the cgroup is a unit's.
// Its next reload would otherwise lower that again, and the kernel would kill. Failures are logged.
void tell_systemd_of_raised_limits(const std::vector<adviser::Record>& records);

// Has a file for each such unit, since systemd would keep the raised limit for its later runs too.
inline const Path kRaisedUnits = "/run/spillway-raised-units";

// For the units that have ended, or are paged again and within their own limits.
bool has_unit_limits_to_give_back();
void give_unit_limits_back();

}  // namespace spillway::swap
