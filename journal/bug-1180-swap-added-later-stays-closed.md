# Bug 1180: swap that a host's owner adds after the first job stays closed to all

Status: fixed. Found by: a lead from an independent check.

**How it shows.** A host names no engine, and has run one job. Its owner turns a swap file on. Other programs cannot use that, and are killed at their limits, even when no job is left.

**Cause.** A host with swap of its own only lends, but that was checked only before Spillway's swap was made.

**Fix.** It is checked for each new container too, and the agent turns its swap off once the paged ones have ended.
Until then the other swap stays closed, since the kernel cannot keep a cgroup to one area.

**Cost.** From that `swapon` on, such a host refuses new containers until its settings name the engine, as it would after a reboot.

**Test.** `tests/swap/test_swap_added_later.py`.
