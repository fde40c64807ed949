# Bug 836: `runc update` to a lower limit gets the container killed

Status: fixed while pages can leave. Found by: an independent check of containers.

**How it shows.** A container of 100 MiB has its limit lowered from 64 to 48, and the kernel kills it, though its new total is 384.

**Cause.** The runtime first writes a `memory.swap.max` under what is in swap, so the kernel cannot reclaim down to the new `memory.max`. The adviser comes too late.

**Fix.** The agent starts a guard, `spillway swap guard`. By fanotify it hears of each write to `memory.swap.max`, and undoes it before it lets
anybody open `memory.max`. systemd writes them in the other order, so after a write to `memory.max` it holds openers of `memory.swap.max`
until the adviser has raised the limit again, for half a second at most. That ends bugs 973 and 1001 too.

| not chosen | |
|---|---|
| A thread of the agent | fanotify cannot hold writers alone. A paused agent would hold every reader of a limit, systemd among them. |
| Mount other files over the two | runc refuses a file that is not the cgroup's. |
| Let the guard raise `memory.max` itself | Two processes would write the limit, and each could take the other's value for the owner's. |

**Cost.** One more process on cgroup v2, and a round trip to it for each opening of those files. If it is held by a debugger, those openings wait.

**What is left.** [Bug 1020](bug-1020-limit-written-while-no-page-can-leave.md).

**Tests.** `limit_can_be_lowered_by_a_runtime` and `guard_comes_back_and_outlives_the_agent` in `tests/swap/held_limits.sh`.
