# Bug 1285: a frozen container never takes a `SIGTERM` that its init waits for

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of the fixes to the adviser. It is a gap in the fix of [bug 1161](bug-1161-frozen-in-its-signal-handler.md).

**How it shows.** On cgroup v2, swap is full and a job is frozen for that. Its first process takes signals by `sigwait`, as the usual inits of containers do, and is sent `SIGTERM`.
A minute later the signal is still pending, so an orderly stop must end in `SIGKILL`. With a handler the job ends. [The adviser's page](../docs/paging.md#limits) promises that it runs after that signal.

**Cause.** `is_told_to_end` counts only signals that the first live thread has not blocked. Freezing interrupts `sigwait`, which blocks them again. By the source, the same holds for a signalfd, and for a thread that takes the others' signals.

**A failed attempt.** A blocked signal thawed the container too, once for each process. The init took it within half a second, and was throttled at its next fault.
Its children used up the 8 MiB meanwhile, and it was frozen again before it had acted, now with nothing pending. It did not end in two runs. More room, or a thaw for as long as the signal is pending, would bring back bug 1245.

**Test.** `swap/test_frozen_init` is expected to fail.
