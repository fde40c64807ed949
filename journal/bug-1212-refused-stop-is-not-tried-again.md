# Bug 1212: After a refused stop, neither another stop nor a shutdown turns swap off

Status: fixed. Found by: an independent check of the fix of [bug 1081](bug-1081-shutdown-without-an-agent.md).

**How it shows.** At `systemctl stop spillway`, `swap off` refuses, since a job's pages do not fit its slice. The slice gets room. A second stop succeeds and does nothing.
At a reboot all areas outlast the network, with a file of `/dev/shm` on donors.

**Cause.** `spillway-swap.service` stops first, and leaves the work to `spillway.service`, which then fails. No active unit is left to run `after-stop`.

**Fix.** When `after-stop` fails, it starts `spillway-swap.service` again.

**Cost.** None.

**Test.** `tests/package/test_refused_stop.py`.
