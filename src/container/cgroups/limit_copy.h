#pragma once

#include "base/result.h"
#include "os/file.h"

namespace spillway {

// Gives a cgroup of version 2 the limits, weights and BPF programs of one beside it. The programs
// hold its rules for devices and addresses. memory.swap.max is left out. It may be repeated.
Status copy_limits(const Path& from, const Path& to);

}  // namespace spillway
