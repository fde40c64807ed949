# Bug 370: Under the swap engine, one `fallocate` larger than the limit fails, and so can ZGC's start

Status: open. Found by: an independent user of the swap engine.

**How it showed.** `java -XX:+UseZGC -Xms380m` under a limit of 300 MiB ended with "Failed to commit memory (Not enough space)". ZGC commits its
initial heap, a memfd, in one `fallocate`. When that fails it tries halves, which get all but the last 2 MiB, and gives up. `fallocate -l 24M` on a
tmpfs under 16 MiB fails likewise, with `ENOMEM`, on cgroup v2 too.

**Cause,** from the kernel's source. `mm/shmem.c` swaps no page of a `fallocate` that is still running, so that it can undo the call. Any swap has this.

**Not tried.** Raising the limit while such a call runs, which breaks the limit by the whole excess. Splitting the call, which needs a seccomp
filter inside the container.

**Test.** `test_one_fallocate_can_be_larger_than_the_limit` is expected to fail.
