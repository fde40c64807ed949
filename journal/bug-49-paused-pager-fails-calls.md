# Bug 49: a paused or starved pager made system calls fail, or had its container killed

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** With its pager stopped for 3 s, a job on cgroup v1 ran into its limit, and `read` failed with `EFAULT`. On v2 a large
call that had begun was OOM-killed. Small containers under the hook could be killed by a burst of huge pages.

**Cause.** The watchdog stood in for a stopped pager only on v2, and neither shielded a running call nor had it completed.

**Fix.** The watchdog freezes the container near the limit on v1 too. Moving a process to a freezer cgroup takes the kernel many
milliseconds, so it first stops every thread with ptrace. On v2 it also keeps the OOM killer off. It is the pager that thaws, after it has
stopped the threads itself, so the calls that were cut short are completed as after a throttle. The hook turns huge pages off as `run` does.

**Cost.** On v1 a frozen container cannot be killed until its pager runs or dies. The watchdog wakes four times a second, and some
hundred times as it starts. Neither was measured.

**Still open: a pager that gets no processor.** Its watchdog shares its cgroup and its priority, so it would get none either. Only the kernel
could hold the program then, and [it cannot be made to](holding-the-limit.md#how-often-the-race-is-lost). A hard limit above the one that
is promised would only move the race. Nothing new was tried.

**Tests.** `test_no_call_fails_at_the_limit_while_the_pager_is_paused` in `tests/pager/test_absent_pager.py` fails on b583d3d in all four
forms. `test_no_call_fails_while_the_watchdog_is_paused_too` is expected to fail. Under qemu: `test_a_large_read_outlasts_a_paused_pager`,
and for huge pages `test_a_limit_can_be_rewritten_during_a_loan`.

## Buffered reads through a ring

**How it showed.** fio with 192 buffered requests of 1 MiB in flight never ended under a limit of 128 MiB.

**Cause.** The kernel needs cache for all the reads at once. With no pager the same job made no progress in 10 s under limits of 300 and 330 MiB,
which left it 37 and 67 MiB of cache. A paged container was left only its reserve, whatever its limit.

**Tried, and taken out again.** While a paged container read the same file pages again, the pager kept more of the limit free. But no share of a limit
can hold more in flight than the limit, and it would evict most of any job that scans a large file again and again.

**Fix.** The reads go round in a circle, and each finds its pages dropped by the others. It is enough that some pages outlast one round. So while the container reads the
same pages again, `StuckReads` maps the files of processes that have a ring, and holds each mebibyte in which a page has just come, up to half the reserve.
It reads what is missing there into its own page cache, and drops that again after one round.

**Tried before.** Locking only the pages that had just come. On Linux 7.3 with a quick disk that failed the test's 60 s, 2 runs of 2. Most pages were gone before `mlock` reached them, and it waited
for each in turn, at some 80 KiB a second. Advice ahead of `mlock` did not help, since it also waits for the container's own reads. Without any lock the job takes 9 to 10 s (3 runs), and 23 s on crowded cores.

**Cost.** The pager opens those files, which inotify shows, and holds them for up to 2 s at a time. That much cache is charged to the pager, and others who read those parts lose them from the cache. The job is slow: 8 s, against 2 without a polling thread. A file that is open only
in a ring's own table is not found.

**Test.** `test_many_buffered_reads_may_be_in_flight` in `tests/pager/test_calls_at_the_limit.py`. While it was expected to fail it gave up after 8 s; it now has the 60 s of the case that showed the bug, and counts as an expected failure if it takes over 8.

## A young child's large call

The pager cuts such a call short with a poisoned page, and `MADV_POPULATE_READ` then failed with `EHWPOISON`. It is now made again:
`test_a_young_child_can_populate_more_than_the_limit`. A call that cannot be repeated or completed still fails with `EFAULT`. `test_a_young_child_can_copy_more_than_the_limit_in_one_call` shows that,
and is expected to fail. Giving each child its helper at birth would end it. But the kernel decides whether to trace a child before the fork's event is sent, so every parent would have to be traced all the time.

Tried, and not kept: making a `process_vm_readv` again that has come back short. The test then passed 3 times of 3. But a second copy between ranges that overlap would give wrong bytes in place of a short count,
and it mends one call among all that copy.

Also tried, and not kept: completing that call, as `read` is, with the vectors for its rest written below the thread's stack. The test passed 3 times of 3. But that too mends one rare call, for a new write to the program's memory,
and does nothing for a pager that gets no processor, which is what ordinary programs meet.

**Runs.** The case of the stopped pager held in 10 runs of 10, on three crowded cores.
