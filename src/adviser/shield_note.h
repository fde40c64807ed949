#pragma once

#include "container/cgroups/cgroup.h"

// A guard that is killed under an OomShield leaves its container immune. So it first notes the
// processes' scores on the cgroup, for the next guard.
namespace spillway::adviser {

// Its oom_score_adj; zero if it has gone.
int oom_score_of(pid_t process);

void note_oom_scores(const Cgroup& cgroup);
void forget_oom_scores(const Cgroup& cgroup);
// Does nothing without a note.
void restore_noted_oom_scores(const Cgroup& cgroup);

}  // namespace spillway::adviser
