# Bug 965: A reload of systemd, as in every upgrade, OOM-kills a container that is paging

Status: fixed for the system's own units. Found by: an independent check of the operator's tools.

**How it showed.** Under the swap engine, with no fault. `docker run --memory 64m --cgroup-parent spillway.slice` works through 200 MiB, of a total of
512. `dpkg -i` of a newer Spillway ends it with 137, and so does a bare `systemctl daemon-reload` for a unit with the same two limits. While the agent
is away, an idle container dies too, when it next touches its memory. Unlike bug 838 it needs no silent donor and no creep.

**Cause.** Docker gives its scope `MemorySwapMax=` equal to `MemoryMax=`. The adviser raises `memory.max` and `memory.swap.max` in the cgroup's files
only, so systemd writes both back at a reload. With more than its limit in swap no page can then leave, and the kernel kills before
`AdvisedContainer::look` has put them right. A slow job wins that race: emulated, one with pages that are not zeros survived five reloads.

**Fix.** While a unit is paged it has the drop-in `/run/systemd/system/UNIT.d/zz-spillway.conf`, with `MemorySwapMax=infinity`. A reload reads that
before it writes the limits, so nobody has to call systemd. Writing more quickly could not have closed the gap.

**Cost.** `systemctl status` may say that the unit has changed on disk. After a reload while no agent runs, the kernel no longer stops the container past its total.

**What is left.** The reload still lowers `memory.max` for a moment, which kills a container that is past its limit while no page can leave (bug 1020).
A user's units, and a scope whose container is in a cgroup beneath it, get no drop-in, and rely on [the guard](bug-836-lowering-the-limit-kills.md).

**Test.** `tests/package/test_reload_kills.py`.
