# A loop device over FUSE

Some kernels have neither ublk nor NBD, among them that of the machine on which Spillway is measured. There the
block device is a loop device, whose backing file is the one file of a FUSE mount. [Its speed](block-speed.md) has
an entry of its own.

## The kernel's header, not libfuse

Debian 12's libfuse 3.14 predates `FUSE_NOTIFY_RESEND`, and a libfuse session expects to see `FUSE_INIT` first,
which the kernel sends only once for a mount. So it is no means to take over a live connection, and was not timed.
The server answers six kinds of request.

## Outliving the server

| problem | choice |
|---|---|
| Requests that a dead server had read | The next one sends `FUSE_NOTIFY_RESEND` on the kept descriptor. |
| Linux before 6.9 has no such notice, and they would hang for good | `FUSE_INIT` is answered at the mount, and such a kernel is refused there. Buffers in a shared file would let the next server replay them itself; not built, since Debian's older kernels have NBD. |
| Once the server has read a request, its sender waits even through `SIGKILL`. Binding a loop device sends several, so a thread that did it could keep a killed server from exiting | `losetup` binds. A forked child would keep the server's mappings and locks alive. |
| The server dies while its `losetup` lives | The device's number is recorded first, so both try the same device. |
| The kernel copies through `get_user_pages`, which fails if it has to fault while `SIGKILL` is pending, and the request then ends with `EIO` | The buffers are locked, populated, and left out of `fork()` and NUMA balancing. Read in 6.12's source, never seen. A kill while compaction moves that very page remains possible. |

A wrong guess: that opening the file tells the kernel its size. On 6.12 the device was bound with no bytes, until
the file was `stat`ed first.

## Reads and discards pass waiting writes

FUSE has one queue, so the server has a buffer for each of the 128 tags, 17 MiB in all, and always reads on. That
is not enough: waiting writes can hold every tag. Writeback throttling gives writes at most three quarters of
them, so it stays on, with a latency target that is never missed. Direct writes are exempt from it; swap's are not.

The loop driver's worker waits for each discard, and all requests behind it with it. A discard is answered at once
unless it overlaps a request in flight, which swap's never do.

## A lost page

The kernel merges reads of neighbouring pages into a request of up to 128 KiB, and an error fails all of it. After
a short answer, though, the loop driver completes what it has and asks for the rest. So a failed read is halved
until it succeeds or is one page. Reads that were merged in front of the lost page are saved. **Those merged behind
it still fail**, and may be another process's. `nomerges` would make a request of each page on kernels that
submit pages singly. On 7.3 it changed nothing: swap's requests had the same mean size with it.
