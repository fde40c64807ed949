# Bug 19: bits that were flipped in flight lost acknowledged pages

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** Frames were signed, but not their payloads. A donor acknowledged whatever arrived, so one bad link
at the borrower spoilt every copy of a page. The other way round, a reply that was altered failed its seal,
which condemned a good copy; two of them failed the read.

**Fix.** On an owner's connection each payload has a Poly1305-AES tag, in its signed body. The receiver checks
it where the payload has come to rest. A garbled write is refused, and has touched only free rows. The
volume hangs up, and asks again. It ignores a garbled write whose batch is already complete, since pages
that were sent in place may have been reused by then. Readers have no tags: whatever fails its seal there
falls back to the owner's connection.

**Cost.** One more pass over each copy of a page on both sides, at 4.2 GB/s a core as measured with
libgcrypt alone; the effect on throughput is unmeasured. Direct page-ins are untouched. Protocol version 5.
GMAC came first, and is half as fast again, but under qemu it ran at 38 MB/s against 970, and the guests'
tests timed out.

**Tests.** `tests/unit/bad_link_test.cc`.

**Runs.** The tests of an altered write and an altered read failed on b583d3d. The review's case held 13 times of 13 on the
final format.
