# Bug 369: the first container that `attach_under` finds is killed before swap is on

Status: partly fixed. Found by: the promise check.

**How it shows.** In `swap_next_jobs` it was killed at its limit, 50 ms before `swapon`.

**Cause.** A modelled host turned swap on for its first container, which takes 0.4 s. One that is discovered does not wait for that.

**Fix.** With `attach_under`, swap is turned on at the start.

**What is left.** The agent says that it is ready before that has ended.

**Test.** `first_container_is_paged_once_the_agent_answers` in `swap/test_known_gaps`, an expected failure.
