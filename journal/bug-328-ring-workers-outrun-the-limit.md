# Bug 328: an io_uring's reads into new memory fail at the limit

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: attacking the fix of [bug 151](bug-151-stop-failed-ring-requests.md).

**How it shows.** A program gives a ring reads that its workers carry out, from the page cache or `/dev/zero`, into memory that it has just mapped and that is larger than the limit. Some complete with a short count, which is true, or with `EFAULT`.
So it is on Linux 6.12 with cgroup v2.

**Cause.** That of [bug 49](bug-49-paused-pager-fails-calls.md): new memory grows unseen until the pager has registered it. The throttle stops threads meanwhile, and completes their calls. But no stop holds a worker that has requests left,
and a completion cannot be amended.

**Fix.** A stop used to wait up to 50 ms for running workers, and the pager could not attach until then. Since the fix of bug 151 it does not wait.

| runs that failed, of 25, on busy cores | 32d0031 | now |
|---|---|---|
| 96 reads of 1 MiB from the page cache, three times over, under 48 MiB | 23 | 6 |
| Four workers read `/dev/zero`, under 128 MiB | 25 | 7 |
| The same under 32 MiB | 25 | 23 |

**What is left.** The race itself. **Tried:** giving the process its helper before it begins. That left 6 failures of 20 under 128 MiB, against 8, and 20 against 19 under 32 MiB, so it was not kept.
Left to try: registering each large mapping of a process that has a ring as it is made, which would send all its first touches through the pager.

**Test.** `rings_workers_fill_new_memory` in `test_stops.py` is expected to fail. No test shows the gain, which is one of odds.
