# Bug 821: the watchdog killed a job that cleared its memory

Status: fixed. Found by: an independent check of the swap server.

**How it showed.** A job cleared more memory than its host had available, and was killed with "no page could leave" just after 100 MiB had left.

**Cause.** Since Linux 6.12 a page of zeros is swapped with no I/O. The watchdog saw only what the server wrote.

**Fix and cost.** Those of [bug 820](bug-820-watchdog-kills-while-page-cache-is-reclaimed.md): whatever the kernel reclaims is progress, so pages that go to zswap are too.

**Test.** `pages_of_zeros_leave` in `tests/swap/wrong_kills.sh`.
