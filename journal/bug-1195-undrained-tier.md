# Bug 1195: a job is killed for its compressed pages

Status: fixed while an agent runs. Found by: an independent check of programs and containers.

**How it showed.** On cgroup v2, a job has 62 MiB in the compressed tier under a limit of 256. On Linux 6.12 its limit is lowered to 32 or 48 MiB; or, on 6.12 and 7.3, it locks 220 MiB.
It is killed, as if locked or kernel memory filled its limit. Without the tier it lives. If the limit is lowered while no agent runs, the kernel kills it.

**Cause.** `Policy::judge` takes compressed pages for memory that cannot leave, and waits a second. The tier is drained only by setting its bound to zero, on which the kernel acts at a page-out.
After the lower limit on 6.12 it wrote nothing back in all that time. Probably it passes over each entry once, and gives up before it has been round.

**Fix.** Compressed pages count as pages that can leave. While the tier drains, zswap's shrinker is on, so the container's own reclaim writes them to the device.

**What is left.** With no agent nothing drains the tier, so no page can leave: [bug 1020](bug-1020-limit-written-while-no-page-can-leave.md).

**Test.** `swap/test_undrained_tier`.
