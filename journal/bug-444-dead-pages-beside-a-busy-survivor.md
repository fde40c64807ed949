# Bug 444: on a busy host that cannot be swept, dead pages stay over 30 s beside a small survivor

Status: open. Found by: [the promise check](promise-checks.md).

**How it shows.** In `swap_freed`, 30 s after three of four containers had died, donors held 428 MiB where 286 were allowed. After [the fix of bug 360](bug-360-dead-pages-without-a-sweep.md), one run on two busy cores had 396 for 279.

**Cause.** In the first run, a renewal had begun after 5 s, and was too slow. The second was not looked into.

**Test.** Only that scenario of `make promises`.
