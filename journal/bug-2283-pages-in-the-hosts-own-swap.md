# Bug 2283: `swap off` refused for pages in the host's own swap

Status: fixed. Found by: an independent check of the fix of [bug 2126](bug-2126-small-area-passed-for-room.md), which caused it.

**How it showed.** It named a cgroup whose pages were in a swap file, while Spillway's areas held almost nothing.

**Cause.** Each cgroup's excess counted as if all its pages came home.

**Fix.** The sum is bounded by what Spillway's areas hold.

**Cost.** The kernel does not say whose those are, so it can still refuse when both kinds of area hold much.

**Test.** `pages_in_the_hosts_own_swap_stay` in `tests/swap/ways_in.sh`.
