# Bug 10: a job died of SIGBUS behind a firewall, though every page was safe

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** Reads failed after 5 s behind a firewall that rejects, after a reset that was followed
by a short partition, and after 10 minutes of silence. The pages read well afterwards.

**Cause.** Two default deadlines took "out of reach" for "gone". And a donor that had refused once counted
as refusing until its next welcome, so the shorter deadline applied to silence too.

**Fix.** By default neither deadline exists. A read fails only when every copy is known to be gone: by a
welcome without the slab, the donor's notice, a failed seal or a disk's error. Pages behind a refusal count
as `unreachable_bytes`, no longer as `lost_bytes`. Both settings remain. Pages that miss a deadline that has
been set count as lost until their donors are back. A refusal ends when a call meets anything else.

Holders that were killed and come back empty still fail the read at once.

**Cost.** If all the holders of a page die and none returns, its reader hangs where it used to fail. The
stall and `SpillwayPagesUnreachable` show it, and an operator ends the job.

**Tests.** `tests/unit/waiting_test.cc`.

**Runs.** Four of the five tests failed on b583d3d. The review's two quick cases held 14 times of 14, and the long
partition 4 of 4.
