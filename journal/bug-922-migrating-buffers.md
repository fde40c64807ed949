# Bug 922: A killed server could fail a read while the kernel moved its buffer

Status: fixed on ublk; never reproduced. Found by: an independent review of the swap engine, by reading.

**How it showed.** It did not.

**Cause.** Compaction moves locked pages too. With a fatal signal pending, the kernel cannot wait for such a page, and fails the request in place of keeping it for the next server.

**Fix.** ublk's buffers are registered with its io_uring, which pins them. NBD sends a failed request again. A loop device stays exposed, and is now only for modelled hosts.

**Cost.** The kernel cannot compact 17 MiB for each area.

**Test.** `buffers_are_pinned` in `tests/swap/safe_pages.sh`. It shows the pin, not the race.
