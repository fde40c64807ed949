# Bug 224: a process at its `RLIMIT_AS` still hung, if it was another user's or a forked child

Status: partly fixed. Found by: an independent tester, attacking the fix of bug 152.

Only a pager without `CAP_SYS_RESOURCE` is affected.

**Causes.** Such a pager may not even read another user's limit with `prlimit`, and took that for no limit. And it asked for 64 KiB more than a forked child needs, which could pass the hard limit.

**Fix.** The limit is then read from `/proc`, so the log names the cause, and a container that fills its limit is killed with that message. A soft limit is raised to the hard one if that is enough.

**What is left.** Another user's process is still not paged. Its own thread could be made to raise a soft limit; that was not tried.
A forked child whose hard limit has no room for a helper waits for good at its first cold page that needs room, since nothing judges a process that has inherited pages and can get no helper. No fix for that was tried either.

**Cost.** None known.

**Tests.** In `test_self_confinement.py`, the two of a forked child and of the log failed without the fix, and pass. `test_any_address_limit_may_be_used_up` is expected to fail.
Of the tester's cases, run once each, the child now finishes, and the other user's process is killed with the message.
