# Bug 1184: `attach` answered `SIGTERM` with "try again"

Status: fixed. Found by: a lead from an independent check.

**How it shows.** The signal comes while the adviser reclaims down to a new limit. `attach` logs a refusal and runs on, though the container fits.
The hook of a container that opts out sends the same request, and would fail.

**Cause.** The adviser cannot give a cgroup its settings back under a write of its own that is still under way. Its refusal looked like any other.

**Fix.** The refusal says that it is temporary, and the client asks again.

**Cost.** None.

**Test.** `tests/swap/test_stopped_while_lowered.py`.
