# Bug 840: a running job's dead pages fill the pool

Status: fixed, but for hosts and containers that cannot take their pages back. Found by: an independent check of the swap server.

**How it showed.** On a kernel that cannot be swept, a job with 30 MiB of slots had 190 MiB stored. That was all the room, and it waited for good.

**Cause.** Only a container's end started a renewal, and a full pool forbade one.

**Fix.** The agent compares what is stored with the slots in use for as long as there are any, and renews by [the rules of the manual](../docs/sweep.md#renewing-the-areas).
A renewal now works in a full pool. The writes that `swapoff` waits for fail, as those do that hold up a killed process. On cgroup v2 it empties one area at a time,
past the throttle. Cgroup v1 would refuse those pages, so there it turns all areas off at once, upon which the adviser freezes the containers and gives them room.

| other option | why not |
|---|---|
| Renew at an eighth, whoever left the pages | By calculation, a job that rewrites at random stores seven times what it uses. It would be renewed without end, and could map no memory meanwhile. |
| Renew once half of `borrow_limit` is taken and half of that is dead | Tried. The pool was full first, at 61 MiB stored for 30 in use. |
| Raise the limits as `swap off` does | A job with no total could take the host meanwhile. |
| Areas so small that the kernel must fill their holes | Their size is fixed, and the pool's room is not. |

**Cost.** A survey of the areas each second. Where no sweep works, running jobs now meet renewals too. In a full pool a container passes its limit for
some seconds: on cgroup v1, 29 MiB under a limit of 16, for 5 s.

**What is left.** The job still waits while the agent is away; if the host has not twice as much available as is in swap; or, on cgroup v2, if it has no total and one area holds
over 1 GiB of its pages, and more than its limit.

With the agent paused, `spillway swap renew` by hand did free such a pool on cgroup v2, in one run, and the job ended well. So the server could start one by itself. That was not built:
the checks that make a renewal safe are the agent's, and on v1 so is the freezing.

This fix caused [bug 1120](bug-1120-a-renewal-fills-the-pool.md).

**Tests.** `test_a_jobs_own_dead_pages_leave_it_room` and `test_a_job_whose_dead_pages_have_filled_the_pool_goes_on`.
`test_a_full_pool_is_renewed_while_the_agent_is_paused` is expected to fail.
