#pragma once

#include "limits/label.h"

// A hold is a setting of Spillway's that makes a container page, or wait, before the kernel would
// kill it: a margin or a resident size in memory.high, cgroup v1's oom_kill_disable, and the limit
// of a job of `run`. Holds make sense only while pages can leave. See docs/paging.md.
namespace spillway::limits {

// The memory.high of a container whose owner has left that unset. See journal/gate.md.
uint64_t margin_under(uint64_t limit);

// The memory.high that keeps a job to this size, though a thread can pass it by a huge page.
uint64_t just_under(uint64_t resident);

// `run` kills its job at the total. The kernel stops it here, should `run` be paused, or swap be
// full: at memory.max, or on cgroup v1 at the limit on memory and swap together.
uint64_t stop_of_job(int cgroup_version, const Label& job);

// Puts that back if it has been lifted, and the job is under it. It does not wait.
void restore_stop_of_job(const Cgroup& cgroup, const Label& job);

// Says that memory.high, as it is now and as it is about to be, is Spillway's margin.
Status note_margin(const Path& cgroup, uint64_t next);
// Whether the owner has left memory.high unset, whatever margin it holds.
bool is_high_ours(const Path& cgroup);
// Does nothing where there is none.
void drop_margin(const Path& cgroup);
void drop_all_margins();

// All but the limit of a job. The agent puts them back while swap is on.
void lift_holds(const Cgroup& cgroup, const Label& label);

// `run` still kills at the total.
void lift_limit_of_job(const Cgroup& cgroup);

// Both, for all containers of the agent with this socket, whether or not that runs. It also
// ends the jobs whose `run` has been killed, since nothing would bound them.
void lift_all_holds(const Path& agent_socket);

// Undoes that where no agent does, but for margins. It waits for reclaim.
void restore_all_holds(const Path& agent_socket);

}  // namespace spillway::limits
