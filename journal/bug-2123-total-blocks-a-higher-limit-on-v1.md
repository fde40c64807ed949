# Bug 2123: on cgroup v1, `attach --total` makes the kernel refuse the owner's higher limit

Status: open. Found by: an independent check of the ways in.

**How it shows.** A cgroup of 64 MiB is attached with `--total 80M`. Writing 128M to `memory.limit_in_bytes` then fails with `EINVAL`. A smaller raise takes from the allowance.

**Cause.** The total is held by `memory.memsw.limit_in_bytes`, and the kernel refuses a limit above that. An owner who raises both files is not affected.

| option | why not |
|---|---|
| Have the agent raise it as the limit rises | The write that fails leaves no trace for the agent to see. It would mend only the smaller raises. |
| Leave that file alone, and have the agent hold the total | Version 1 has no other bound on a cgroup's swap. The total would then have no end while the agent is away, which was [bug 1066](bug-1066-no-kill-at-the-total-without-an-agent.md), and one leak could use up the host's swap. |

Neither was built.

**Test.** `owner_may_raise_an_attached_limit` in `swap/test_known_gaps`, an expected failure.
