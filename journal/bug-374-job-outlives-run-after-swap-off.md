# Bug 374: After `swap off`, a job outlives the killing of its `run`

Status: fixed. Found by: an independent user of the swap engine.

**How it showed.** `kill -9` of `run` after `spillway swap off` left the job running, and its cgroup behind.

**Cause.** `swap off` removes each container's record, by which the agent knows whose job to kill. The report's peaks were in that record too, and
read as about zero. They are now `null`, which `swap_off_in_a_full_pool` checks.

**Fix.** The adviser goes on watching the `run` of a container whose record has gone. An agent that starts after `swap off` does not know of it.

**Test.** `ends_with_its_run_after_swap_off` in `tests/swap/waiting.sh`.
