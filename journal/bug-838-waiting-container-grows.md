# Bug 838: a waiting container grows far past its limit

Status: open; no fix has been tried. Found by: an independent check of containers.

**How it shows.** With `swap_size` used up, 48 threads under a limit of 192 MiB reach 800. A reload of systemd, or the watchdog, then kills them.

**Cause.** On cgroup v2 only `memory.high` holds it, and each of that throttle's delays buys a thread a huge page.

**A possible fix.** Freeze it, as on v1. That must not undo an owner's `pause`, which writes the same file.

**Test.** `waiting_container_keeps_to_its_limit` in `tests/swap/open_bugs.sh`, an expected failure.
