# Bug 465: shared memory was given huge pages, and then hardly read ahead

Status: fixed. Found by: [an independent check of the limits](limits-checked.md).

**How it showed.** A loop over shared memory paged in 57 to 71 MB/s, against 259 to 311 without them.

**Cause.** A guess: `MADV_WILLNEED` reads one page of each large swap entry.

**Fix.** `shmem_enabled` is left alone.

**Test.** `tests/swap/host_tuning.sh` no longer expects them. No test holds the speed.
