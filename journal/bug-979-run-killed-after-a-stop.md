# Bug 979: After the service had been stopped and started, killing `run` left its job running

Status: fixed. Found by: an independent check of the connectors.

**Cause.** `swap off` removed the record, so only the agent that ran at the time remembered the job.

**Fix.** The next agent watches every container that has a released record: see [bug 961](bug-961-stop-and-start-kills.md).

**Test.** `a_job_outlives_a_stop_and_a_start` in `tests/swap/failed_swap_off.sh`.
