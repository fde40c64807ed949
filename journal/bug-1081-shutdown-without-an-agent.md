# Bug 1081: A shutdown leaves swap on if the agent has ended before

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** The agent has ended on a `SIGTERM`, so the service is inactive. At `systemctl reboot` no `swap off` runs, and all areas outlast the network.
With a file of `/dev/shm` in swap, systemd's `swapoff` then waits as in [bug 1080](bug-1080-shutdown-tries-swap-off-once.md).

**Cause.** `after-stop` acts only if `spillway.service` has a stop job. At a shutdown systemd drops that job for a unit that is down already.
The fix of [bug 962](bug-962-stop-without-an-agent.md) missed this.

**Fix.** `after-stop` acts also when `systemctl is-system-running` says `stopping`.

**Cost.** None.

**Test.** `tests/package/test_shutdown_without_agent.py`.
