# Bug 1423: a job that frees parts of joined regions is paged though it fits

Status: fixed. Found by: an independent check of the policy, in guests.

**How it shows.** With huge pages set to `never` and a limit of 256 MiB, a job used 192 MiB, of which the policy joined 162. It freed three quarters of each 2 MiB with `MADV_DONTNEED`, and took 176 MiB more.
So it used 224 MiB, and on Linux 6.1 with cgroup v1 it had 90 of them in swap. On 6.12 with v2 it had none, nor had a job of twice the size on 6.18 with v1. Every byte was right, and neither was killed, with a total of 256 MiB.

**Likely cause.** The freed part of a huge page stays charged until the kernel splits that page, and the policy counts it as used.

**Tried.** The policy no longer counts that part while nothing is in swap, and splits such a page at its next look. The same job then had 17 and 19 MiB in swap, mostly by the kernel's choice: it grows again
before an emulated agent has looked. One run without the change had about as much, so the gain is not shown. On Linux 7.3 a job like it was not paged either way.

**Since 3f7b58ca,** which splits such pages, that job had 25 MiB in swap on 6.1, in one run on crowded cores. The kernel chose most of them.

**Fix.** A job that fits is no longer joined at all: see [bug 2012](bug-2012-joined-memory-counts-twice-after-a-fork.md).

**Test.** `EvictionTest.RegionsThatStayAreNeverJoined`. `AnIdleHugePageThatIsPartlyFreedIsClearedAtOnce` holds the split, for the huge pages that the kernel makes.
