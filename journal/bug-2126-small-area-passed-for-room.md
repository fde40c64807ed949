# Bug 2126: `swap off` checked no limit beside any swap of the host's own

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** Beside a swap file of 16 MiB, an idle container of 120 MiB under a limit of 64 was killed, and the command exited with 0.

**Cause.** Any other area was taken for room enough, however small or full.

**Fix.** What the cgroups would pass their limits by is summed. The other areas must have twice that free.

**Cost.** It can refuse where the pages would just have fitted.

**Test.** `a_small_area_is_no_room` in `tests/swap/ways_in.sh`.
