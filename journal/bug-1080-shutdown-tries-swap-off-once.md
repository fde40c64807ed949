# Bug 1080: A shutdown whose `swap off` is refused stalls for over seven minutes

Status: partly fixed. Found by: an independent check of the operator's tools.

**How it shows.** All donors are well. A paged service has written a file in `/dev/shm`, its pages do not fit its slice, and it takes longer to stop than Spillway.
`systemctl reboot` takes 455 s, where it takes about 15 otherwise. With dead donors and no page out, it takes 90 s more.

**Cause.** Only container runtimes are ordered before the service's stop. `swap off` refuses while the job lives, and nobody tries again once it has ended.
The network then stops, and systemd's own `swapoff` waits out three timeouts. The server ignores the last `SIGTERM`, which costs more.

**Fix.** At a shutdown, `after-stop` tries again for as long as other services or scopes are stopping, and once more after that.

**What is left.** Dead donors, and a job that is ordered to stop after Spillway, still delay the shutdown. Force was not tried: it would take pages from programs that may still be saving their work.

**Cost.** If `swap off` is refused, the network stays up until the slowest of those units has stopped.

**Test.** `tests/package/test_shutdown.py`. What is left has none.
