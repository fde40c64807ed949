#pragma once

// The files of a cgroup, other than its limit, through which the adviser opens swap to it.

#include "adviser/policy.h"
#include "adviser/record.h"

namespace spillway::adviser {

constexpr const char* kThrottleFile = "memory.high";
constexpr const char* kSwappiness = "memory.swappiness";
constexpr const char* kWriteback = "memory.zswap.writeback";
constexpr const char* kSwapMax = "memory.swap.max";

// The last word of the first line, which suits memory.oom_control too. Empty if there is no file.
std::string read_setting(const Path& file);

// Fails, with the remedy, if something outside the cgroup keeps it from swapping.
Status check_surroundings(const Cgroup& cgroup);

// Where a limit stands at which the kernel kills: cgroup v2's memory.max, or a container's part of
// its pod's. It is so high that a container whose pages cannot leave needs no agent to survive.
uint64_t killing_limit_for(uint64_t limit, uint64_t total);

// The most that cgroup v2's memory.swap.max is set to.
std::string swap_max_for(uint64_t total);

struct SwapTerms {
  Allowance allowance;
  uint64_t limit_in_force = 0;  // It may still have to come down to the allowance.
  uint64_t swap_quota = Cgroup::kUnlimited;
  bool compressed_tier = false;
  bool is_full = false;  // See Advice.
  uint64_t least_swap_max = 0;
  bool is_closed = false;  // On version 1: reclaim is to take only caches.
};

// Each as the kernel shows it. The names are the same whatever the terms.
Settings settings_for(int cgroup_version, const SwapTerms& terms);

// The file that holds a container back besides its limit, and the value with which it does not.
Settings::value_type without_second_limit(int cgroup_version);

// On cgroup v1, has the threads that sleep at the limit try again. The kernel wakes them when a
// page is freed or a limit rises, but not when a page goes to swap.
void wake_oom_waiters(const Cgroup& cgroup, const Charges& charges);

// What those files hold now, but for any that this kernel lacks.
Settings read_settings(const Cgroup& cgroup);

// Keeps the cgroups inside a container able to swap. On cgroup v1, which copies some settings to
// them when they are made, it also has the kernel kill as before at any limit of their own.
void update_nested(const Cgroup& cgroup, const Settings& ours, const Settings& original);

// Puts the record's original settings and limit back, and removes it. If that lowers a limit, it
// waits for reclaim. Pages that are in swap stay there until they are touched.
void restore(const Cgroup& cgroup, const Record& record);
// The same for the released record of a container that has ended.
void restore_released(const Cgroup& cgroup, Record left);

// For turning the host's swap off, from any process, whether or not the agent with this socket
// runs. Restores all its containers, but with their totals as their limits, and leaves each a
// released record.
void release_all(const Path& agent_socket);

}  // namespace spillway::adviser
