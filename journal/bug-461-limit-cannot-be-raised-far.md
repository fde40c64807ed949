# Bug 461: on cgroup v1, a limit cannot be raised far past the total

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: [a check of the limits](limits-checked.md#bugs).

**How it shows.** A write of 256M to the limit of a container whose total is 32 MiB fails with `EINVAL`.

**Cause.** The kernel keeps the limit under `memory.memsw.limit_in_bytes`, which the adviser sets, since it is the only stop while the agent is away.

**A failed attempt.** To leave that file unlimited. The write then succeeds. But with the agent paused, a job with a total of 24 MiB grew to 120, against W11.

**A possible fix,** not tried. Have [the guard](bug-836-lowering-the-limit-kills.md) lift that file while a writer has the limit open. Every reader of a limit on v1 would then depend on it.

**Test.** `limit_can_be_raised_far_past_the_total` in `tests/swap/open_bugs.sh`, an expected failure.
