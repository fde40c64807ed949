#pragma once

#include "base/result.h"

// Whether turning swap on would harm programs that have not opted in. Errors give remedies.
namespace spillway {

// On cgroup v2 every cgroup may swap unless its owner says otherwise, and Spillway closes none.
Status check_services_are_closed_to_swap();

// The kernel would promise them memory for which only others' swap has room, and later kill.
Status check_overcommit_is_not_strict();

// Such a daemon waits for swap to run low too, which theirs never would. It searches all processes.
Status check_no_killer_watches_swap();

}  // namespace spillway
