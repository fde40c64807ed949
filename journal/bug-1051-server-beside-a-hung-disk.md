# Bug 1051: a swap server whose local disk hangs can be neither replaced nor stopped

Status: fixed for `swap off`; open for a takeover. Found by: trying what was left of [bug 843](bug-843-revival-beside-a-hung-disk.md).

**How it shows.** A write hangs on a frozen file system, and the volume goes round it. If the server is then killed, no page comes in until the disk thaws, though donors have them all.
And `swap off --force` brings every page home, but then fails with "the swap server does not exit, even when killed". No page is lost. Both were seen once, on Linux 6.12 with ublk.

**Cause.** The hung worker cannot exit. The standby waits for that exit, and `swap off` for a lock that the worker's descriptors keep.

**Fix.** `swap off` goes on without a server that has been killed and cannot exit, and deletes ublk devices [without waiting](bug-1170-first-server-waited-for-a-number.md) for their last user.

**Cost.** It first waits 20 s for the exit. Donors can keep the areas' slabs until the disk answers, and no new swap can be made until then.

**Tried for the takeover.** The fix of bug 843: the standby went ahead once only disk workers were left. It revived all four volumes, but could not have the devices, on ublk or on NBD: "still has a server",
for the 50 s that were watched. The worker keeps the process's descriptors and mappings, and with those the device. The disk's I/O needs processes of its own, which was not built.

**Test.** `swap/test_hung_disk.py`, whose `the_standby_takes_over` is expected to fail.
