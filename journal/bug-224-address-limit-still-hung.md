# Bug 224: a process at its `RLIMIT_AS` still hung, if it was another user's or a forked child

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, attacking the fix of bug 152.

Only a pager without `CAP_SYS_RESOURCE` is affected.

**Causes.** Such a pager may not even read another user's limit with `prlimit`, and took that for no limit. And it asked for 64 KiB more than a forked child needs, which could pass the hard limit.

**Fix.** The limit is then read from `/proc`, so the log names the cause, and a container that fills its limit is killed with that message. A soft limit is raised to the hard one if that is enough.

Another user's process is made to raise its soft limit itself, and to put it back.

**What is left** is the hard limit of [bug 152](bug-152-own-rlimit-hung.md), in a forked child too. That child does not hang for good, as was first thought: in our run it was killed with the message after some 20 s.
By reading, if the top of its stack leaves between the two calls, another user's process keeps the raised limit.

The kernel refuses every new mapping beyond `RLIMIT_AS`, and only `CAP_SYS_RESOURCE` raises a hard one. A helper needs a mapping to move pages into. That bug's entry shows why no fix is possible.

**Cost.** None known.

**Tests.** In `test_self_confinement.py`, the two of a forked child and of the log failed without the fix, and pass. `test_another_users_soft_address_limit_may_be_used_up` was an expected failure, and passes.
`test_any_address_limit_may_be_used_up` has the child, and is expected to fail.
