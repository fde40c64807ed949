# Bug 1352: on cgroup v1, a thread that fell asleep at the limit could sleep for good

Status: fixed. Found by: running `flood_by_populate` under swap, eight jobs at once on three crowded cores, without rseq.

**How it showed.** In 4 of 14 runs, threads stayed in `mem_cgroup_oom_synchronize` until the test gave up after 40 s. With rseq,
[bug 440](bug-440-bursting-threads-get-sigsegv.md) killed such a job first, and so hid it.

**Cause.** [Bug 500's fix](bug-500-waiter-with-room.md) reclaims whenever a thread sleeps, and counts on the kernel to wake it. But the kernel wakes sleepers
when a page is freed or a limit rises, and not when a page goes to swap. A job with no page cache was reclaimed down to 0.4 MiB of 16, and slept on.
Others stood at their limit for 3 s with no reclaim at all. That was not traced; by the source, the first sort could keep all four reclaiming threads.

**Fix.** Twice a second, while a thread sleeps there, the adviser lowers `memory.memsw.limit_in_bytes` by a page and raises it again. The sleepers then reclaim for themselves.

| | jobs that stood still for 3 s |
|---|---|
| before | 6 of 21 |
| waking at every look, but only with 1 MiB free under the limit | 1 of 26: it had a little less, and nobody reclaimed |
| waking twice a second, whatever is free | 0 of 33 |

Writing the memory limit itself would pass for its owner's write. Clearing `oom_kill_disable` for a moment wakes them too, but lets the kernel kill.

**Test.** `swap/test_sleepers`. Without the fix its job had not ended after 20 s. A like scene in a guest with Linux 6.1 did not hang.
