# Bug 369: the first container that `attach_under` finds is killed before swap is on

Status: fixed. Found by: the promise check.

**How it shows.** In `swap_next_jobs` it was killed at its limit, 50 ms before `swapon`.

**Cause.** A modelled host turned swap on for its first container, which takes 0.4 s. One that is discovered does not wait for that.

**Fix.** With `attach_under`, swap is turned on at the start. The agent counts as starting until that has ended and the containers that it found meanwhile are admitted.
Its status says so, and both systemd and `cluster up` wait for it.

**Cost.** Those two take about half a second longer with `attach_under`.

**Tests.** `first_container_is_paged_once_the_agent_answers` in `swap/test_known_gaps`, and `package/test_first_start.py`.
