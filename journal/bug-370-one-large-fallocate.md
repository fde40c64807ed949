# Bug 370: Under the swap engine, one `fallocate` larger than the limit fails, and so can ZGC's start

Status: partly fixed. Found by: an independent user of the swap engine.

**How it showed.** `java -XX:+UseZGC -Xms380m` under a limit of 300 MiB ended with "Failed to commit memory (Not enough space)". ZGC commits its
initial heap, a memfd, in one `fallocate`. When that fails it tries halves, which get all but the last 2 MiB, and gives up. `fallocate -l 24M` on a
tmpfs under 16 MiB fails likewise, with `ENOMEM`, on cgroup v2 too.

**Cause,** from the kernel's source. `mm/shmem.c` swaps no page of a `fallocate` that is still running, so that it can undo the call. Any swap has this.

**Fix.** The adviser raises the limit while such a call runs, and then takes the excess back as it does a loan. The counters cannot tell the call
from a `write` to a tmpfs, which must keep to the limit. So when unmapped shared memory grows, it reads the kernel stacks of the container's running
threads. The kernel shows no stack of a thread that is on a processor, so the adviser moves to that processor for the moment.

That alone broke the limit by the whole excess: the Java job had a peak of 382 MiB under its 300.

**Holding the limit.** The kernel does swap such a page once it has been cleared, which its first use does. So a thread of the agent follows the call, and reads its pages
through a mapping. `cachestat` tells them from holes. This had been rejected, since the call is quicker. But the thread need only stay ahead of reclaim, which starts
later and is slower. The limit is now raised only if what is not yet cleared fills half of it. The Java job's peak is 298 MiB.

**What it costs.** The agent clears those pages, and they stay allocated if the call then fails.

| not chosen | |
|---|---|
| Split the call | It needs a seccomp filter inside the container. |
| Act on the kernel's notice of reclaim | Too late, by the source: one fruitless round of reclaim meets enough pages to fail the call. |

**What remains.** It is a race. The call took 2 GiB a second here, and the adviser looks every 20 ms. With no agent it fails as before.
Pages past the file's end cannot be reached, nor any before Linux 6.5, so those calls still pass the limit.

**Tests.** `makes_one_fallocate_larger_than_its_limit` and `holds_the_limit_while_it_writes_a_tmpfs_file` in `tests/swap/waiting.sh`;
`holds_the_limit_through_one_large_fallocate` in `tests/swap/held_limits.sh`.
`test_one_fallocate_can_be_larger_than_the_limit`, at 16 MiB, is expected to fail.
