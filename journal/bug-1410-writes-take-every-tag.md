# Bug 1410: On Linux 6.1, waiting writes can take every tag

Status: open. Found by: reading the kernel's source. It has not been reproduced.

**How it would show.** The host itself is short of memory, so that kswapd pages out, while a container at its limit does too, and writes wait for room. Reads and discards of that area then wait until some write ends or fails.

**Cause.** Writeback throttling keeps tags for reads. Linux 6.1 counts kswapd's writes apart from all others, and allows them 96 and 48 of a device's 128. Linux 6.12 counts all swap together.

**Tried.** Nothing that can be set changes those numbers. They come from the depth that the device had when it was made, which NBD fixes at 128, and a lower `nr_requests` only leaves fewer tags.
The server could fail writes beyond a count, but failed writes get containers killed.

The [bound of 64 MiB](large-requests.md#the-bound) holds all the same.

**Test.** None.
