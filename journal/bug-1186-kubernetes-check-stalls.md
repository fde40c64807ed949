# Bug 1186: `make test-kubernetes` fails at its programs that burst and fork

Status: open. Found by: `make test-kubernetes`, in two runs of two. Both shared four cores with other guests.

**How it shows.** In `programs_that_burst_and_fork_finish`, the pod has not ended after some minutes, and the API server stops answering in time.

**Cause.** Not established. The guest had 2.6 GiB available, its three donors had used up their offers, and pages went on leaving at 2 to 3 MiB a second.
Its load was 35 on four emulated processors, of which the swap server's real-time threads took about one and a half. That suggests [bug 380](../docs/known-issues.md)'s slow processors, and no deadlock.

**Not tried.** A run on idle cores, or of 0.1.0.

**Test.** That check, which CI does not run.
