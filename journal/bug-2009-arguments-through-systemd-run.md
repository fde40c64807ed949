# Bug 2009: `run` handed its job's arguments to `systemd-run`

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** From a login session, a file's name in Latin-1 made `run` fail with "Failed to create bus message". Newer versions of `systemd-run` are said to expand `${x}` in arguments too, which would change a shell's script in silence.

**Cause.** To leave a session that may not swap, `run` started itself anew through `systemd-run --scope`, with its whole command line.

**Fix.** It asks systemd, by `busctl`, for a scope that takes its own process, and waits until it is there. Nothing is started anew, so systemd sees no argument, and the environment stays as it was.

**Cost.** It needs the system's bus, as login sessions do.

**Test.** `test_a_job_that_leaves_a_closed_session_keeps_its_arguments` in `tests/package/test_service.py`, under systemd 252. No later version was run.
