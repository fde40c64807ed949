#pragma once

#include "os/file.h"

// On cgroup v2 a container's owner, such as runc or systemd, writes memory.max and memory.swap.max
// one after the other. Either write is harmless alone. But with both in force no page can leave a
// container that is at its limit, and the kernel kills it at once. The guard keeps them apart: by
// fanotify, it holds whoever opens one of the two files until a write to the other has been undone.
//
// The write of a limit also kills by itself, if it cannot reclaim enough. So a container that waits
// is kept from the OOM killer until the adviser has raised that limit again.
//
// When the agent has gone, it thaws the containers that were frozen only to give their loans back.
// On cgroup v1 that is all that it does.
//
// Readers pass through it too. So it is a process of its own, which waits for nothing, works while
// the agent is paused, frozen or away, and resumes itself if it is stopped. Its death lets
// everybody through. See journal/bug-836-lowering-the-limit-kills.md.
namespace spillway::adviser {

// Each message on `agent` is the path of a cgroup, which is guarded for as long as it has a record.
// Returns once the agent and all those records have gone. It replaces an earlier agent's guard.
Status run_guard(Fd agent, const Path& pid_file);

}  // namespace spillway::adviser
