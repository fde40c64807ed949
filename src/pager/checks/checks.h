#pragma once

#include "container/cgroups/cgroup.h"
#include "doctor/findings.h"

// What `doctor` checks on a host that uses the pager. Nothing is left changed.
namespace spillway::pager::checks {

using doctor::failed;
using doctor::Finding;
using doctor::Findings;
using doctor::good;
using doctor::Verdict;
using doctor::warning;

Findings check_kernel();
Findings check_privileges();
Findings check_cgroups();
Findings check_core_dumps();
Findings check_container(const Cgroup& cgroup, uint64_t limit);

}  // namespace spillway::pager::checks
