# Bug 2029: a `SIGHUP` during the start ended the agent for good

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** The agent exited with 0 while it was turning swap on, so systemd did not restart it.

**Cause.** The loop that waits for the start ended on any signal. One variable held the last signal, so a `SIGHUP` could also hide a `SIGTERM`.

**Fix.** One loop serves both phases, with a flag for each wish. `SIGHUP` is blocked from the command's start, so one that comes sooner waits.

**Cost.** None.

**Test.** `start_host_amid_a_reload` in `tests/swap/ways_in.sh`.
