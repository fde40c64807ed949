# Bug 346: In a full pool, `spillway device` refused writes

Status: partly fixed. Found by: an independent tester of the fixes, before any release had it.

**How it showed.** Six jobs of fio, each with 32 writes of 2 MiB in flight, all failed with `ENOSPC` when the pool was full for 15 s. That breaks promise B4.

**Cause.** To reach the reads and trims behind them, the device [refused the writes that it could not keep](full-pool-blocks-nbd.md).

**Fix.** It leaves such a write unread. A failed write cannot be undone, and a wait ends when there is room.

**What is left.** A read or trim behind that write, on the same connection, waits with it. Bounded memory, no failed write and no waiting read cannot all be had on one stream.

**Why no fix is possible.** On one stream, a read's header can be reached only by taking every byte before it. A client may put any number of writes there, whose bytes cannot be compressed or asked for again.
With the pool and the disk full, the device can keep only a bounded amount of them, so it must lose some to get further. It may not acknowledge those (B1), and to fail them was this bug (B4).

**Tests.** `test_writes_that_are_too_many_to_keep_wait_and_none_fails` fails without the fix. `test_a_read_passes_writes_that_are_too_many_to_keep` is expected to fail.
