# Bug 444: on a busy host that cannot be swept, dead pages stay over 30 s beside a small survivor

Status: open. Found by: [the promise check](promise-checks.md).

**How it shows.** In `swap_freed`, 30 s after three of four containers had died, donors held 428 MiB where 286 were allowed. After [the fix of bug 360](bug-360-dead-pages-without-a-sweep.md), one run on two busy cores had 396 for 279.

**Cause.** In the first run, a renewal had begun after 5 s, and was too slow. The second was not looked into. `swapoff` reads private memory one page at a time, and waits for each.
On the development machine, while it was busy, renewing the areas under 250 MiB of such pages took 13 to 16 s in four runs, and 23 s in one. Under as much of a memfd, which the kernel reads ahead, it took 4 to 6.

| tried there | private pages, s | a memfd, s |
|---|---|---|
| `vm.page-cluster` at 5, once | 18 | 3.1 |
| `vma_ra_enabled` off, once | 14.6 | 4.2 |

Neither helps, and both would expose more pages to [bug 363](bug-363-merged-reads.md). No gain in speed would end [bug 360](bug-360-dead-pages-without-a-sweep.md), since the time grows with the live pages.

**Why that machine cannot be swept.** Its kernel has BTF, but was built without `CONFIG_KALLSYMS_ALL`, so `swap_info` has no symbol. And it refuses the tracing program with `EPERM`, also to root with
`CAP_BPF` and `CAP_PERFMON`. That refusal is the host's to make, so no third way to the kernel's tables was sought. With the symbol, or with leave to trace, the search for the tables could go ahead.

**Test.** `test_dead_pages_leave_within_30_seconds_beside_a_small_busy_survivor` is expected to fail.
