# Bug 11: a job that shares its log with its pager hung for good

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** `spillway run -- job >log 2>&1` stood still for good when one donor died. With a log that nobody read, a
pager stopped renewing its leases, and an agent stopped reclaiming.

**Cause.** Every thread wrote its own lines to stderr, some of them under the volume's mutex. A job that faults inside
`write()` holds the lock of that file or pipe; the volume's thread waited for the lock, and the fault for the volume.

**Fix.** One thread writes, from a queue of at most 1 MiB (`src/os/log.cc`). A caller waits up to 20 ms for its line, so that
a kill does not normally lose it, and not at all while the log is behind. A broken invariant ends the process within 5 s even
if it cannot be printed.

**Cost.** One more thread. Lines past 1 MiB of backlog are dropped and counted, and those still queued a second after a
process has finished are lost.

**Tests.** `tests/pager/test_blocked_log.py`; both fail on b583d3d.
