# Bug 965: A reload of systemd, as in every upgrade, OOM-kills a container that is paging

Status: fixed while pages can leave. Found by: an independent check of the operator's tools.

**How it showed.** Under the swap engine, with no fault. `docker run --memory 64m --cgroup-parent spillway.slice` works through 200 MiB, of a total of
512. `dpkg -i` of a newer Spillway ends it with 137, and so does a bare `systemctl daemon-reload` for a unit with the same two limits. While the agent
is away, an idle container dies too, when it next touches its memory. Unlike bug 838 it needs no silent donor and no creep.

**Cause.** Docker gives its scope `MemorySwapMax=` equal to `MemoryMax=`. The adviser raises `memory.max` and `memory.swap.max` in the cgroup's files
only, so systemd writes both back at a reload. With more than its limit in swap no page can then leave, and the kernel kills before
`AdvisedContainer::look` has put them right. A slow job wins that race: emulated, one with pages that are not zeros survived five reloads.

**Fix.** While a unit is paged it has the drop-in `/run/systemd/system/UNIT.d/zz-spillway.conf`, with `MemorySwapMax=infinity`. A reload reads that
before it writes the limits, so nobody has to call systemd. Writing more quickly could not have closed the gap.

**Cost.** `systemctl status` may say that the unit has changed on disk. After a reload while no agent runs, the kernel no longer stops the container past its total.

**With no agent.** `systemctl set-property` does not read the drop-in, and a user's unit has none. [The guard](bug-836-lowering-the-limit-kills.md) undid systemd's write only just after it,
which killed a busy unit at the fourth change. So while `memory.max` is the owner's and no adviser raises it, the guard refuses systemd that write. systemd goes on without it.

**What is left.** Any other program that writes `memory.max` first, and then `memory.swap.max`, still races the guard while the agent is away. To refuse it would make it fail.
That, and a limit that is written while no page can leave, are [bug 1020](bug-1020-limit-written-while-no-page-can-leave.md).

**Tests.** `tests/package/test_reload_kills.py`.
