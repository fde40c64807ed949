# Bug 103: slabs that were released while the donor's disk hung or failed come back after a restart

Status: open. Found by: an independent tester. It came with the fix of [bug 23](bug-23-restart-discards-slabs.md).

A release is confirmed before the slab's header has been erased, so nobody repeats it. The slabs come back parked, and stay until
their room is needed. They hold up drains until [they are removed](../docs/maintenance.md#slabs-of-a-host-that-is-gone). No page is lost.

No fix was built. The donor should answer a release message with "freed, but ask again" until the erasure is on its disk. Merely
delaying the answer would hold up the release messages of all other dead volumes, which an agent sends to each donor one at a time.

**Tests.** `test_slabs_released_while_the_disk_hung_do_not_come_back`, which is expected to fail.
