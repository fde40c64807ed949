# Bug 103: slabs that were released while the donor's disk hung or failed came back after a restart

Status: fixed. Found by: an independent tester. It came with the fix of [bug 23](bug-23-restart-discards-slabs.md).

**Cause.** A release was confirmed before the slab's header had been erased, so nobody repeated it.

**Fix.** While any erasure is pending, or once one has failed, a donor answers a farewell with "ask again". The agent keeps the
record and repeats the message after a quarter of its age, at most five minutes apart, for up to a week. Other volumes' messages don't wait for it.

**Cost.** Most release messages are sent twice. Slabs that come back after a long outage of the disk may stay for those five minutes. Those
that a living volume had released are [bug 150](bug-150-released-slabs-block-a-drain.md).

**Tests.** `test_slabs_released_while_the_disk_hung_do_not_come_back`.
