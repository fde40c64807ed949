# Bug 1231: a shutdown gave up pages that a running program needed

Status: fixed, for the second time. Found by: an independent check of the fix of [bug 1080](bug-1080-shutdown-tries-swap-off-once.md), which caused it, and again by one of the operator's tools.

**How it showed.** The donors are silent during a reboot. The first time, a container of runc's got `SIGBUS` while it saved its work.
The second time it was a service that is not paged, and had mapped a file that a paged job had left in `/dev/shm`.

**Cause.** The shutdown used force on a guess. First, that no program is left once the services have stopped: runc's scopes live until the very end.
That was undone, and force came back later on the guess that a page is needed only by the cgroup that is charged for it. It then ran while other services were still stopping.

**Fix.** `spillway-swap.service` never forces. A second unit, which it starts, stops after every ordinary service and before systemd's own `swapoff`.
That gives up the pages that are out of reach only if no cgroup that is charged for swap has a process, in or beneath it, and no process at all has a page in swap, of its own or in a tmpfs file that it maps or has open.

**Cost.** With dead donors, a shutdown tries plain `swap off` at least once before that, which takes 10 s or more. On a host that has not been rebooted since the upgrade, the package starts the second unit.

**Tests.** `test_a_shutdown_takes_no_page_from_a_job_that_still_runs` and `test_a_shutdown_takes_no_page_from_a_service_that_maps_a_left_file` in `tests/package/test_service.py`, and `tests/swap/test_giving_up.py`.
