# Bug 33: on cgroup v2 a program kept its immunity from the OOM killer

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** During a throttle a program set its own `oom_score_adj` to -999, and kept that.

**Cause.** The pager's write of -1000 also lowers the floor for the process's own writes, and only a score that still read
-1000 was put back.

**Fix.** Every process gets a privileged write afterwards, of its usual score or its present one if that is higher. The
cgroup is listed again until no new process turns up.

**Cost.** None.

**Test.** `test_no_program_keeps_its_immunity_from_the_oom_killer` in `tests/pager/test_cgroup_v2.py`, on Linux 6.12.
