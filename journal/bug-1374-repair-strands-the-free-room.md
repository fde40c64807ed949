# Bug 1374: a repair in place strands the free room on one donor

Status: open. Found by: an independent stress test of the core.

**How it shows.** Two copies fill four donors, and there is no local disk. One dies and returns empty; another reclaims and lends again. The second's memory fills while some of its own slabs are still parked,
and the only free room is on the donor that holds their other copies. They stay degraded, against F5. No copy is gone.

[The reserve](bug-1370-page-outs-take-the-room-for-repair.md) does not end it: with 58 MiB stored on donors of 32 MiB, 10 MiB were still degraded after 45 s. There is no test.
