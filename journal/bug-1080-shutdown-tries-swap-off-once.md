# Bug 1080: A shutdown whose `swap off` is refused stalls for over seven minutes

Status: partly fixed. Found by: an independent check of the operator's tools.

**How it shows.** All donors are well. A paged service has written a file in `/dev/shm`, its pages do not fit its slice, and it takes longer to stop than Spillway.
`systemctl reboot` takes 455 s, where it takes about 15 otherwise. With dead donors and no page out, it takes 90 s more.

**Cause.** Only container runtimes are ordered before the service's stop. `swap off` refuses while the job lives, and nobody tries again once it has ended.
The network then stops, and systemd's own `swapoff` waits out three timeouts. The server ignores the last `SIGTERM`, which costs more.

**Fix.** At a shutdown, `after-stop` tries again for as long as other services or scopes are stopping, and once more after that.
`spillway-shutdown.service` stops after all ordinary services and before systemd's own `swapoff`, and uses `--force`. An earlier force would take pages from programs that are still saving their work.

**What is left.** A job that still runs while its donors are dead waits for its pages, so it can use up its own timeouts for stopping.

**Cost.** If `swap off` is refused, the network stays up until the slowest of those units has stopped. A paged unit with `DefaultDependencies=no` that outlasts the network can get `SIGBUS`, where it used to hang.

**Tests.** `tests/package/test_shutdown.py` and `test_late_shutdown.py`, where what is left is an expected failure.
