# Bug 43: glibc aborted a thread that waited for a priority-inheriting mutex

Status: partly fixed. Found by: an outside review of b583d3d.

**Cause.** `FUTEX_LOCK_PI`, its kin and `FUTEX_WAKE_OP` fault their word in without waiting for a pager, and give `EFAULT` if it is out.
A mutex went cold while a thread slept on it, and a stop or a signal then made the wait start again.

**Fix.** Around each reclaim the pager looks at what the threads sleep in (`AwaitedMutexes`), keeps those pages in for 30 s, and fetches
back one that has left already. A wait that its own stop has interrupted reads its word first, in a way that does wait.

**What is left.** A call on a word that its caller has not touched, and a mutex that leaves just as it is first waited for.

**Tried: referring these calls to the pager by seccomp,** which would close both. A referred call fails with `EINTR` if a handler without
`SA_RESTART` runs before it is answered. `FUTEX_LOCK_PI` never does that, so glibc takes it for success. With a listener that let every call
through and a hundred signals a second, two threads owned one mutex within 40 ms. That is worse than the bug, and would reach programs that are
never paged.

**Cost.** One read of `/proc` for each thread, held to about a twentieth of the time of eviction.

**Tests.** The two hazards `a_wait_for_a_priority_inheriting_mutex_*`; on b583d3d they aborted in 3 and 1 of 4 runs.
`futex_calls_write_to_a_cold_page` in `test_open_bugs.py` is expected to fail.

Of the review's cases, the waiter's held twice, with donors that write behind; the one with bare calls still fails.
