# Bug 443: a polling io_uring with more in flight than the limit crawls

Status: open. Found by: [an independent check of the swap engine](swap-engine-checked.md).

**How it shows.** `fio` with 192 buffered writes of 1 MiB had not ended after 60 s under 128 MiB. In a guest with cgroup v1, a quarter of that ended after 35 s, with writes at 1.4 MB/s.

**Cause.** It is no hang. The job's buffers are larger than its limit, and leave under 1 MiB for page cache. What is read for the ring is dropped before it has been copied, and is read again.
On real processors, with cgroup v1:

| 256 MiB written and read back | seconds | read anew |
|---|---|---|
| under 1 GiB | 2 | not measured |
| under 128 MiB, 16 in flight | 2 | 45 MiB |
| 192 in flight, no polling | 8 and 11 | 132 MiB in one run |
| 192 in flight, polling | 8 to 23 in nine runs; a tenth was stopped after 25 | 3 GiB in one run, and 23 in the tenth |

**A failed attempt.** A swappiness of 200 for a full container, to leave more room for page cache. Four runs took 13 to 17 s, and read 1.5 to 3.3 GiB anew.

**Test.** `swap/test_polling_ring_rereads`, an expected failure. The earlier one timed only the writes, which are as slow without polling.
