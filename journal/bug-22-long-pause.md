# Bug 22: a borrower that was paused for an hour lost every page

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** Every donor deleted a silent volume's slabs after `park_grace_seconds`, whose default was an hour.

**Fix.** That setting has no default any more. Slabs go when the borrower's host [reports its death](bug-57-missed-release-message.md),
or one at a time when a new lease finds the disk full and their volume has been silent for over an hour. From that hour on they do
not count against their address's quotas. A donor with no disk (`park_limit = 0`) still frees its memory after the hour.

**Cost.** A host that never returns cannot be told from a paused one. Its slabs leave memory after the lease, but stay on donors'
disks until the room is needed, and hold up drains until [an operator removes them](../docs/maintenance.md#slabs-of-a-host-that-is-gone).

**Tests.** `LongPause` in `unit/write_through_test.cc`.
Both were seen to fail with the hour put back.
