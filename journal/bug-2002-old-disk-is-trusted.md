# Bug 2002: a restarted agent trusts an old copy of its disk

Status: fixed. Found by: three independent checks, of volumes and donors and of the record of clients' requests.

**How it showed.** An agent restarted with its slabs in memory, and with a disk that lacked later writes: a backup, or a copy of `disk_directory` that was made while it ran.
Nothing was degraded. The next reclaim freed the only good copy, and pages were lost.

**Cause.** The record's one bit, "the disk is current", was believed of any place with the slab's label.

**Fix.** A place's header has a stamp, and the record has the stamp and the blocks that have changed since ([the format](../docs/disk-format.md#which-disk-is-current)).
What is not proved is saved again, or torn if it is parked. The same mechanism mends bugs 2007 and 2042.

| also considered | why not |
|---|---|
| A stamp with every save | It doubles the writes that a page-out waits for. |
| The file's inode and times | A kill leaves them ahead of the record, and a backup that is restored in place keeps the inode. |
| A checksum of the last write | A copy that is made during writes can have that write and lack an earlier one. A header is read before its slab. |
| Saving or comparing everything at each start | Every restart would make reclaims late for as long as the disk needs for all that is lent. |

**Two more of its kind,** found by reading and then reproduced in the unit tests:

- A header that could not be read at one start left two places with one label, and a later start took either. It now takes the one with the record's stamp, or the later.
- An agent that was started from another path left the first one's memory behind, and a return to the first path took it for current. An agent that lends a torn slab again now counts a takeover in the stamp, and memory from before that is dropped.

**Cost.** One write of 4 KiB for each slab and second in which it is saved. A stop takes up to half a second longer.
After a kill, the blocks of about the last second are saved again, and a slab that was written and parked in that second is torn.
The first start after the upgrade saves all lent memory again, and has parked slabs checked. A reclaim is late if it needs what has yet to be saved.

**Tests.** `tests/unit/restarted_donor_test.cc` and `tests/operations/test_restart_on_another_disk.py`.
