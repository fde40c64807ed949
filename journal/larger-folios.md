# Larger folios

Under the swap engine the top kernel symbol in a job's threads was the TLB shootdown, which reclaim seems to make for each dirty folio. In
[the first timings](swap-first-timings.md), 64 KiB huge pages were the only clear gain: 1.60 against 1.92 to 2.13.

## With read-ahead

The same kind of machine (Linux 6.18, cgroup v1, loop transport), 20% over, engines at 30% of their size, seed 8831, in turns. Each figure is against one
unconstrained run without huge pages. All 27 outputs were right.

| | DuckDB | Polars | H2 | geometric mean of medians |
|---|---|---|---|---|
| paged, without them | 1.53 1.30 1.40 | 1.57 1.36 1.23 | 1.54 1.92 2.26 | **1.54** |
| paged, with 64 KiB | 1.40 1.36 1.33 | 1.25 1.15 1.00 | 1.33 1.59 1.73 | **1.35** |
| enough memory, with 64 KiB | 0.98 0.82 0.85 | 0.79 0.86 0.70 | 0.85 0.88 0.86 | 0.83 |

Against enough memory with the same pages, the slowdown is **1.63.** So the job ends sooner, but the gain is the huge pages' own: paging costs about as many
seconds as before, and more pages go out. The guess that they make paging cheaper is not borne out here. Other sizes were not timed.

## Who gets them

| option | |
|---|---|
| For a cgroup | The kernel has no such setting. |
| `madvise` for the host, and `MADV_HUGEPAGE` from the adviser | `process_madvise` does not take that advice for another process. |
| The same, through the C library's tunable | Reaches only its own `malloc`, changes the container's environment, and brings 2 MiB pages too. |
| For the host, only while a container spills | The first pages to leave were allocated long before. Not measured. |
| For the host, while swap is on | **Chosen,** as an option, unless the operator has forbidden huge pages or has set that size. |

So programs that have not opted in get them too. One that touches a page in every 64 KiB would take sixteen times its memory, as it would take more
still on the many hosts that have 2 MiB pages `always`. Real programs did not grow: over 18 runs of six engines, the peak in memory and swap was 0.93 to 1.06
of the unconstrained peak without huge pages, with a median of 1.00.

It was on by default at first. Then a program that peaks at 8.7 MiB, touching one page in sixteen, was killed past a total of 64 MiB (bug 464), and a neighbour that
had not opted in grew to its limit. A default must not kill what fits, so it is **off by default.**

Shared memory had them too, by `shmem_enabled = within_size`. A loop over it then paged in 63 to 71 MB/s with 7,900 major faults, against 300 MB/s and 300 (bug 465).
The guess is that `MADV_WILLNEED` reads one page of each large entry. That setting is now left alone.

What each setting was is written to the swap's ramfs before it is changed. Every way of turning swap off ends in one function, which restores them.
