# Bug 922: A killed server could fail a read while the kernel moved its buffer

Status: fixed, wherever the server may use io_uring. Found by: an independent review of the swap engine, by reading.

**How it showed.** A guest of Linux 6.12 had two NUMA nodes and swap on a loop device. `move_pages` moved the server's buffers to and fro, in place of compaction, and the server was killed meanwhile.
A job got `SIGBUS`, though no page was lost.

| | kills until `SIGBUS` |
|---|---|
| loop, not pinned | 17, 12, 9 |
| loop, pinned | none in 100 |
| ublk, pinned | none in 40 |

**Cause.** The kernel moves locked pages too. With a fatal signal pending, it cannot wait for such a page, and fails the request in place of keeping it for the next server.

**Fix.** The buffers of ublk and of a loop device are registered with an io_uring, which pins them. NBD sends a failed request again.

**Cost.** The kernel cannot compact 17 MiB for each area.

**What is left.** A loop device is for modelled hosts, and must work where io_uring is refused. There the server goes on without the pin, and logs a warning.

**Test.** `buffers_are_pinned` in `tests/swap/safe_pages.sh`, on both transports. It shows the pin, not the race, which needs a guest with two nodes.
