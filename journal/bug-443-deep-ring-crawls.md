# Bug 443: a polling io_uring with more in flight than the limit crawls

Status: open. Found by: [an independent check of the swap engine](swap-engine-checked.md).

**How it shows.** `fio` with 192 buffered writes of 1 MiB had not ended after 60 s under 128 MiB. In a guest with cgroup v1, a quarter of that ended after 35 s, with writes at 1.4 MB/s.

**Cause.** Not known.

**Test.** `deep_polling_ring_ends` in `swap/test_known_gaps`, an expected failure.
