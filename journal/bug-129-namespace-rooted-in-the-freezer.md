# Bug 129: a cgroup namespace that was made while the pager was paused got the wrong root

Status: fixed. Found by: an independent tester, attacking the fix of bug 49.

**How it showed.** On cgroup v1, a paged process cloned with `CLONE_NEWCGROUP` while its pager was stopped. The child read `freezer:/..` in
`/proc/self/cgroup` for life. No memory was wrong.

**Cause.** The clone waits for the pager. Meanwhile the watchdog moved the container into a freezer cgroup of its own, which the kernel then took for the
namespace's root. By reading, the same could happen just after a thaw, as the processes ran in that cgroup until they had been moved back.

**Fix.** A thread that waits for the pager in such a `clone`, or in any `clone3`, is moved back at once: it stands still anyway. And a thaw moves the processes out first.

**Cost.** A thaw waits for the move, some milliseconds. On a host whose only freezer is that of v2, the whole process of such a thread is left unfrozen; that was not run.

**Test.** `test_a_cgroup_namespace_has_its_usual_root_though_the_pager_was_paused` in `test_absent_pager.py`. Its first form never had the container frozen in time, and so never failed. With a
second process that fills the limit once the clone waits, the wrong root showed in 3 runs of 12, as the clone races the thaw. So it also demands that the thread is left out. That failed 2 runs of 2
without the fix, and passed 6 of 6 with it.
