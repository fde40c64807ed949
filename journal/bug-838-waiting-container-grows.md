# Bug 838: a waiting container grows far past its limit

Status: fixed while an agent runs. Found by: an independent check of containers.

**How it shows.** With `swap_size` used up, 48 threads under a limit of 192 MiB reach 800. A reload of systemd, or the watchdog, then kills them.

**Cause.** On cgroup v2 only `memory.high` holds it, and each of that throttle's delays buys a thread a huge page.

**Fix.** The adviser freezes it on v2 too. It does so once the container has grown past what its limit and the free swap can hold; and, whatever the
cause, once it has crept 8 MiB further while it waited. One that does not grow is not frozen, so it can still end. A write to `cgroup.freeze` by anybody
else, which fanotify tells, makes the freeze theirs.

Version 1's rule was not taken over. It keeps a sixteenth of the swap free, so a job that fits today would have waited.

**Cost.** A runtime shows such a container as paused, and may refuse `exec`. It stays frozen while the agent is away. A pause that its owner adds in that time is undone by the next agent.

**The reload.** Freezing alone failed: each thread still takes a huge page past the limit, and systemd's write of that limit killed a job that was 1.5 MiB over.
So [the guard](bug-836-lowering-the-limit-kills.md) makes a waiting container immune to the OOM killer during such a write. That needs `CAP_SYS_RESOURCE`, and leaves a report in the kernel's log.

**What is left.** While no agent runs, nobody freezes. Sixteen processes took twice their limit within a minute. The kernel has only the throttle and `memory.max`, and with that
at the limit [the job is killed](no-page-can-leave.md#cgroup-v2).

**A failed attempt at that.** The guard froze a container that was over its throttle by 8 MiB and by more than the free swap, and thawed it when it no longer was. That held the sixteen processes.
But the next agent replaces the guard, and took its freeze for the owner's pause. The job was still frozen 40 s after swap had room again. To mend that, the two would have to share the record and the brake, also while the agent is only paused.

**Tests.** `waiting_container_keeps_to_its_limit`, `limit_can_be_written_while_it_waits` and `owners_pause_outlasts_the_wait` in `tests/swap/held_limits.sh`.
`waiting_container_keeps_to_its_limit_without_an_agent` in `swap/test_known_gaps` is an expected failure.
