# Bug 1080: A shutdown whose `swap off` is refused stalls for over seven minutes

Status: partly fixed. Found by: an independent check of the operator's tools.

**How it shows.** All donors are well. A paged service has written a file in `/dev/shm`, its pages do not fit its slice, and it takes longer to stop than Spillway.
`systemctl reboot` takes 455 s, where it takes about 15 otherwise. With dead donors and no page out, it takes 90 s more.

**Cause.** Only container runtimes are ordered before the service's stop. `swap off` refuses while the job lives, and nobody tries again once it has ended.
The network then stops, and systemd's own `swapoff` waits out three timeouts. The server ignores the last `SIGTERM`, which costs more.

**Fix.** At a shutdown, `after-stop` tries again for as long as other services or scopes are stopping, and once more after that.

**What is left.** Dead donors, and a job that is ordered to stop after Spillway, still delay the shutdown.

**Tried, and undone.** A unit that stopped after all ordinary services, and before systemd's own `swapoff`, used `--force`. Both scenes then shut down without a stall.
But [pods still run then, and lost pages](bug-1231-shutdown-took-a-pods-pages.md). Forcing only while no paged cgroup has a process spared those, but not an unpaged program that has mapped a paged one's file.
A slow shutdown is the lesser harm.

**Cost.** If `swap off` is refused, the network stays up until the slowest of those units has stopped.

**Since then,** that unit is back, and forces only on [proof that no process has a page in swap](bug-1231-shutdown-took-a-pods-pages.md).

**Tests.** Those of shutdowns in `tests/package/test_service.py`.
