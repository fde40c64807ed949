# Bug 38: a hardened service died of SIGSYS far below its limit

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** A service with `SystemCallFilter=~@privileged` was killed as soon as the pager attached.

**Cause.** The helper inherits the program's seccomp filter, and made calls under it that the program never makes.

**Fix.** The pager copies the filters when it attaches, and runs each of the helper's calls through them first. A list with a
call that they forbid is made under ptrace, with the filters suspended and each call checked as it enters the kernel. The
helper no longer tries to change a user that it may not change (bug 18). Under `run`, and the hook where it has a listener, the helper gets its descriptor through that, and so does not
call `seccomp`. An unprivileged service that forbids only privileged calls then survives even where its filter cannot be read.

**Cost.** Such lists are slower; not measured. Other processes pay only for the check.

**What is left.** The kernel neither shows nor suspends a filter for a pager that is under one itself. There a process still dies if its filter kills for a call
that the helper cannot do without, such as `prctl`, `recvmsg` or `mprotect`. Leaving every such process resident would get all those killed at their limits whose filters are harmless, as Docker's is.
A filter that forbids `read` or `write` leaves the process resident.

`check_ptrace_options()` and `seccomp_get_filter()` both refuse any caller that has a filter, so the pager cannot learn what a call would do except by making it.

**Tried: making the calls in a copy first,** in a small program of its own and not in the pager. A copy made with `CLONE_VM` needs little memory, and died alone of a filter that kills for `recvmsg`. But the copy's own `clone` is under the filter too.
One that allows threads and kills for new processes, as sandboxes have, killed the program itself. That same program is paged today by a filtered pager. So this would only choose other victims, and those
that it spared would stay resident and be killed at their limits. No fix is left to try.

**Tests.** The hazards `seccomp_kills_on_privileged_calls` and `seccomp_kills_on_nearly_all_that_the_helper_calls`; both fail on b583d3d.
`test_a_hardened_service_outlives_a_pager_that_is_under_a_filter` runs them under a filtered pager. The first fails on 233727e and now passes; the second is expected to fail.
See also [bug 163](bug-163-filter-on-madvise.md).
