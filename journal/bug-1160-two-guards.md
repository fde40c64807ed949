# Bug 1160: two guards could hold one cgroup

Status: fixed. Found by: a reading of the fix of [bug 836](bug-836-lowering-the-limit-kills.md), which caused it.

**How it showed.** An agent was killed, and its guard's pid file was removed, as with its runtime folder. The next agent started a second guard, and the first stayed.

**Cause.** Only that file led to the earlier guard. Each guard answers a foreign write to `memory.swap.max` with one of its own, so two answer each other for ever.

**Fix.** A guard writes its name in the attribute `trusted.spillway.guard` of each cgroup that it takes. One that finds another name there lets go.

**Test.** `one_guard_is_left_when_its_pid_file_has_gone` in `tests/swap/restrained.sh`.
