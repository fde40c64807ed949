# Bug 443: a polling io_uring with more in flight than the limit crawls

Status: open. Found by: [an independent check of the swap engine](swap-engine-checked.md).

**How it shows.** `fio` with 192 buffered writes of 1 MiB had not ended after 60 s under 128 MiB. In a guest with cgroup v1, a quarter of that ended after 35 s, with writes at 1.4 MB/s.

**Cause.** Not known, so no fix has been tried. What has been ruled out:

- In a guest it is no hang. The first find's job, at a quarter of its size, paged without a pause and ended after 180 s. It paged at under 2 MB/s even before it made its ring.
- Nor is it the polling: 32 s with it, and 30 without. On a plain swap file the same writes took 6 and 9 s.
- On real processors, 192 sequential writes under 128 MiB ended in 3 s. The first find's random writes and their check have not been run there again.

So the test below may show only how slowly an emulated guest pages.

**Test.** `deep_polling_ring_ends` in `swap/test_known_gaps`, an expected failure.
