# Bug 370: Under the swap engine, one `fallocate` larger than the limit fails, and so can ZGC's start

Status: partly fixed. Found by: an independent user of the swap engine.

**How it showed.** `java -XX:+UseZGC -Xms380m` under a limit of 300 MiB ended with "Failed to commit memory (Not enough space)". ZGC commits its
initial heap, a memfd, in one `fallocate`. When that fails it tries halves, which get all but the last 2 MiB, and gives up. `fallocate -l 24M` on a
tmpfs under 16 MiB fails likewise, with `ENOMEM`, on cgroup v2 too.

**Cause,** from the kernel's source. `mm/shmem.c` swaps no page of a `fallocate` that is still running, so that it can undo the call. Any swap has this.

**Fix.** The adviser raises the limit while such a call runs, and then takes the excess back as it does a loan. The counters cannot tell the call
from a `write` to a tmpfs, which must keep to the limit. So when unmapped shared memory grows, it reads the kernel stacks of the container's running
threads. The kernel shows no stack of a thread that is on a processor, so the adviser moves to that processor for the moment.

**What it costs.** The limit is broken by the whole excess, for a while. That Java job gives the right result, with a peak of 382 MiB under its 300.

**A failed attempt to hold the limit.** The kernel does swap such a page once it has been cleared, which its first use does. So a thread of the agent followed the call, and read its pages
through a mapping. The Java job's peak fell to 298 MiB. But the job can change the file meanwhile. That thread refilled a punched hole, which a program then read as zeros in place of what its own
userfaultfd would have given (bug 1190). It kept deleted files alive (1191), and the pages of a call that failed (1192). It has been removed. The agent must not open a job's file.

| not chosen | |
|---|---|
| Split the call | It needs a seccomp filter inside the container. |
| Act on the kernel's notice of reclaim | Too late, by the source: one fruitless round of reclaim meets enough pages to fail the call. |

**What remains.** It is a race. The call took 2 GiB a second here, and the adviser looks every 20 ms. With no agent it fails as before, and so does a real-time caller's.
To look every millisecond did not end the race: under 16 MiB, in an emulated guest, one call of three failed, against two.

**Tests.** `makes_one_fallocate_larger_than_its_limit` and `holds_the_limit_while_it_writes_a_tmpfs_file` in `tests/swap/waiting.sh`.
Expected to fail: `holds_the_limit_through_one_large_fallocate` in `tests/swap/known_gaps.sh`, and `test_one_fallocate_can_be_larger_than_the_limit`, at 16 MiB.

**Without the adviser.** `swap/test_zgc` starts Java with ZGC and a heap of 320 MiB in a guest with cgroup v2: under `run --memory 256M`, with and without a total, and with a resident size of 256 MiB.
All three started in one run. In another, on badly crowded cores, the first failed with "Failed to commit memory". The agent takes a call for ended once its file has not grown by 1 MiB for 200 ms, which a starved guest can cause.
