# Bug 340: on cgroup v2, a process that shared its memory with another stayed immune to the OOM killer

Status: fixed. Found by: an independent tester, attacking the fix of [bug 325](bug-325-a-late-child-stays-immune.md). It is older than that.

**How it showed.** An unprivileged process made another with `clone(CLONE_VM)`, and exited when its own `oom_score_adj` read -1000. The other kept that score, in every run.

**Cause.** The kernel copies a score to every process that has the same memory. The shield read and wrote one process at a time, so it took its own -1000 for the second one's usual score.

**Fix.** It reads all the scores before it writes any.

**Cost.** The first process is shielded a little later; not measured.

**Test.** `test_no_sharer_of_memory_stays_immune_to_the_oom_killer` in `tests/pager/test_guest_kernel.py` fails without the fix, and passes with it.
