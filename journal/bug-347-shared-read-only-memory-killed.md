# Bug 347: A container was killed for read-only memory that its processes shared

Status: fixed. Found by: an independent tester of the fixes, before any release had it.

**How it showed.** Under a limit of 128 MiB, a program made 20 MiB read-only, forked eight children and went on to fill writable memory. It stalled and was killed
as "full of what cannot be paged". On bca17be it finished in 10 s.

**Cause.** The pager [stops evicting](refusing-calls.md#wrong-guesses) when next to nothing but unwritable memory is left. It added that memory up over the processes, and took
the sum from the cgroup's figure, in which a shared page counts once.

**Fix.** It takes each process's unwritable pages from that process's own count, and from the cgroup's figure only the most that one process has.

**Cost.** Many processes that really do fill the limit with unwritable memory may crawl for longer before the kill. That was not timed.

**Test.** `test_read_only_memory_that_children_share_counts_once` fails without the fix.
