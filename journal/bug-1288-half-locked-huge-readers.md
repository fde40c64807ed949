# Bug 1288: a job that has locked just over half its limit is killed as if it had locked all

Status: fixed. Found by: an independent check of the fixes to the adviser. It is what is left of [bug 1246](bug-1246-killed-for-memory-that-is-not-locked.md).

**How it shows.** On cgroup v2 with huge pages, a job has locked 17 MiB under a limit of 32, and runs six `dd bs=90M`. `swap_size` is 64 MiB, so it should wait.
Within a few rounds it is killed, for locked memory that "fills its limit". With 11 MiB locked it lives. That breaks B4 and B7.

**Cause.** As in bug 1246, probably: one reading with few pages on the kernel's lists is enough for the verdict. The fix only added that over half of the limit must be locked.

**Fix.** Locked and kernel memory must themselves come near the limit: within twice the throttle's margin, and the error of the kernel's counts. That is 25.5 of 32 MiB on two processors.

**Test.** `swap/test_half_locked_huge_readers`.
