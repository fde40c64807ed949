#pragma once

#include "doctor/findings.h"
#include "os/file.h"

// Checks of this machine. They try things out where they can, and leave nothing changed.
namespace spillway::doctor {

Findings check_huge_pages();
Findings check_cgroups();
// `lendable_bytes` is what the agent might have to park there.
Findings check_disk(const Path& directory, uint64_t lendable_bytes, uint64_t floor_percent);

}  // namespace spillway::doctor
