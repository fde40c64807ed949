# Bug 54: writing a container's limit during a local loan killed it, or failed

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** A loan raises the cgroup's limit. When systemd wrote its own limit again, cgroup v2 killed the container. On v1,
`runc update` from 128 to 160 MiB failed with `EBUSY`.

**Cause.** The pager and the cgroup's owner write one file, and the kernel acts on the owner's write before the pager can.

**Fix.** While the limit is raised, the file has a fanotify mark that holds whoever opens it. The watchdog lets readers through at once. For
a writer, it has the pager page the loan out first. The loan comes back a second later.

If a signal has stopped the pager, the watchdog resumes it for a writer. The pager does the same for a stopped watchdog. And a watchdog's death sends its pager `SIGCONT`, since only the
pager can then open the gate; before, whoever opened the file waited for as long as the pager was stopped.

**Cost.** Such a write takes as long as paging the loan out, and the program then faults it back in. If the watchdog is frozen during a loan, or stopped together with the pager,
all who open that file wait. A container that may borrow takes one of the host's 128 fanotify groups; without one, it warns and behaves as before.

**Still open.** While the pager is frozen or held by a debugger, nothing can leave. The write is then refused, after 30 s or under a debugger 3 s, on v2 as well, and the container lives.
So it is after 30 s if the pager runs and the loan has not left. At first such a writer was let through after 3 s without progress, and a
container in a crowded guest was killed, most likely by that.
A writer that has kept the file open since before the loan is not held.

## Why no fix is possible

That is, for those. The kernel takes a lower limit only if the pages have left, and only the pager can send them; a signal does not end a debugger's hold, and a frozen pager is its freezer's to thaw. So the write can only wait, fail or kill.
And fanotify can hold an `open` or a read of a cgroup's file, but not a write. No fix is left to try.

**Tried, and not kept,** for the file that is open already. On Linux 7.3, `memory.max` takes neither a lease (`EINVAL`) nor a mark of `FAN_PRE_ACCESS` (`EOPNOTSUPP`). So the pager searched the host's descriptors before each raise, and took no
loan while one had the file open to write. It found that writer. But the container then got no loan at all, in the 30 s that the test waits, and each search held up the thread that throttles it: for 25 ms with 1,200 descriptors on the host, and 62 ms with 3,300.

**Tests.** In `tests/pager/test_written_limit.py`, `test_a_limit_can_be_written_during_a_loan` fails on b583d3d; its variants with one of the two paused, and
`test_a_dead_watchdog_holds_nobody[paused pager]`, fail on 233727e. The one with a debugger and the one with a file that is open already are expected to fail. Under qemu: `test_a_limit_can_be_rewritten_during_a_loan`.

**Runs.** `runc update` during a loan succeeded in 10 runs of 10, on three crowded cores.
