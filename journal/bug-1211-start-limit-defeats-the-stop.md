# Bug 1211: Once systemd has given up starting the service, a stop leaves swap on

Status: fixed. Found by: an independent check of the fix of [bug 962](bug-962-stop-without-an-agent.md).

**How it shows.** A restart fails for a mistake such as `lend = "256MB"`, and systemd gives up after five attempts. `systemctl stop spillway` then succeeds, with
all areas on and pages on donors.

**Cause.** `PartOf=` restarts `spillway-swap.service` with each attempt, so it reaches its own limit on starts together with the service. A unit that has failed runs no `ExecStop=`.
The test of bug 962 stops the service between two attempts.

**Fix.** That unit has no limit on starts.

**Cost.** None.

**Test.** `tests/package/test_start_limit.py`.
