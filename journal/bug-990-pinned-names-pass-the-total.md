# Bug 990: a job that leaked names in a tmpfs was never killed

Status: fixed. Found by: an independent check of the fix of [bug 824](bug-824-killed-for-cached-names.md), which caused it.

**How it showed.** On cgroup v2 a job made links in `/dev/shm` without end. At 72 MiB of a total of 48 it crawled on under `memory.high`.

**Cause.** The kernel counts a name as `slab_reclaimable` even while it is in use, and so it was left out of the total.

**Fix.** Once such memory takes a container past its total, and its pages have under a quarter of the limit, the adviser reclaims from it. If none goes in 45 s, it counts.

**Not chosen:** one second. A job that only creates files looks the same until their inodes are written back, and killing that is bug 824.

**Cost.** That kill takes 45 s, where it took two.

**Test.** `AdviserPolicy.CountsCachesThatReclaimCannotShrink`.
