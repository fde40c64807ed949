# Bug 1082: A reload of systemd during `swap off` kills a paged unit

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** `systemctl stop spillway` is bringing a scope's 220 MiB home, when something runs `systemctl daemon-reload`. The kernel kills the scope at its
`MemoryMax=32M`, though its total is 256 MiB. Unlike bug 965 it needs no `MemorySwapMax=`. 0.1.0 does not have it.

**Cause.** Since the fix of [bug 831](bug-831-failed-swap-off-let-containers-go.md), `Homecoming` raises only the cgroup's file, and systemd is told once all pages are home.
A reload in between lowers `memory.max` while no area takes pages.

**Fix.** systemd is told of the raised limit before the first page comes home, too. The note of the unit's own limits is written before that.

**Cost.** One more `systemctl` for each unit. If `swap off` fails, systemd keeps the raised limit until an agent gives it back.

**Test.** `tests/package/test_reload_during_stop.py`.
