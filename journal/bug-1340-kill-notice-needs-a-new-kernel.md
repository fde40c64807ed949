# Bug 1340: before Linux 6.9, the reason for a kill never reached the container's log

Status: fixed. Found by: reading what was left after [the pager's removal](removing-the-pager.md).

**How it showed.** On Debian's own Linux 6.1, a container that passed its total was killed with nothing on its standard error. The agent's log and a pod's termination message had the reason.

**Cause.** The container's descriptor was copied through a pidfd of one thread, as the pager needed. Those came with Linux 6.9, and the failure was taken for a process that had gone.

**Fix.** A pidfd of the process.

**Test.** `KillNotice`, which `swap/test_container_units` runs on Linux 6.1. It failed there without the fix.
