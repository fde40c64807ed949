# Bug 262: on a disk with a very large read-ahead, one read of a file stood still

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester. It is what the fix of [bug 199](bug-199-child-read-thrashes.md) had left.

**Cause.** The pager leaves about a reserve of page cache. With 32 or 64 MiB of read-ahead, each read-ahead dropped its own first pages, and the call gained a page at a time.

**Fix.** While a container keeps reading the same file pages, and some disk of the host's reads more than 8 MiB ahead, the evictor keeps room for three such read-aheads, up to two thirds of [what can be paged](bug-320-read-ahead-room-starved-the-heap.md). No fault waits for that room.

| one read of 70 MiB | read-ahead | limit | before | after (one run each) |
|---|---|---|---|---|
| by the paged process | 64 MiB | 256M | not done in 40 s | 1 s |
| by the paged process | 32 MiB | 48M | 23 s | 1 s |
| by a new child | 16 MiB | 48M | 5 s | 1 s |
| by a new child | 32 MiB | 256M | not done in 40 s | 7 s |
| by a new child | 32 MiB | 48M | 22 s or more | not done in 20 s |

**What is left.** A child that begins such a call before it has a helper keeps all that it has inherited until the call ends, so no room can be made. Raising the hard limit by the read-ahead
would end that, but would break the bound on how far a container can be over its limit. Locking the newest pages while the pager waits for such a call, as `StuckReads` does for rings, was tried and not kept: on a loaded machine the test's read then took 7 to 15 s in four runs, but had not ended after 40 s in a fifth. Without, it took about 20 s in two.

**Cost.** On such a host, more is paged out from a container that rereads files, whichever disk they are on. Unmeasured. Other hosts are as before.

**Tests.** `test_read_ahead.py`; that of the new child is expected to time out.
