# Bug 1051: a swap server whose local disk hangs can be neither replaced nor stopped

Status: open. Found by: trying what was left of [bug 843](bug-843-revival-beside-a-hung-disk.md).

**How it shows.** A write hangs on a frozen file system, and the volume goes round it. If the server is then killed, no page comes in until the disk thaws, though donors have them all.
And `swap off --force` brings every page home, but then fails with "the swap server does not exit, even when killed". No page is lost. Both were seen once, on Linux 6.12 with ublk.

**Cause.** The hung worker cannot exit. The standby waits for that exit, and `swap off` for a lock that the worker's descriptors keep.

**No fix was tried.** That of bug 843 would not do: the worker also keeps the process's mappings, and with those the ublk device. The disk's I/O needs a process of its own.

**Test.** `swap/test_hung_disk.py` is expected to fail.
