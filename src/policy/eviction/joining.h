#pragma once

#include <sys/types.h>

#include <cstdint>

#include "os/fd.h"
#include "policy/eviction/region_sample.h"
#include "policy/soft_limit.h"

// A join copies a region into one huge page, so that it leaves cheaply. Unlike advice, that changes
// what a process is charged and what it shares, so it is done only where it changes neither, and is
// undone if the page stays. These calls can wait for the swap device.
namespace spillway::policy {

constexpr int kAdviceCollapse = 25;  // MADV_COLLAPSE, which the C library lacks.

// Whether every page is shown to be present, anonymous, in a mapping with no file, not given back
// or locked, charged to the process's own cgroup, and shared with nobody, not even through swap.
bool is_own_memory(RegionId region);

// Gives the first frame of the huge page, or zero if the region was not joined. The caller has seen
// JoinGate open.
uint64_t join(const Fd& process, RegionId region, SoftLimit& limit);

// A huge page that has been written to swap stays in memory, unmapped, until the kernel wants room.
// If the region has no page but that one, this maps it, so that it can be split, and says so.
bool map_if_still_in_memory(RegionId region, uint64_t first_frame);

// Splits that huge page if the region has any of it. False if it is still whole there.
bool split_joined(const Fd& process, RegionId region, uint64_t first_frame);

}  // namespace spillway::policy
