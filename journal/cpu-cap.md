# Capping the pager's processor time

## The problem

A pager runs outside its container, so that neither the memory limit nor a frozen cgroup can stop it. So its processor
time is outside the container's quota too, and [can be as much as the job's own](../docs/speed.md). One container
that pages hard took cores from its neighbours, and an operator had no way to bound that.

## The options

The first three were judged by reading, and not built.

| way | why not |
|---|---|
| Move the pager's working threads into the container's CPU cgroup | Version 2 cannot split a process between cgroups that have the memory controller. On version 1, a container that had used its quota would stop evictors and lease renewals, with locks held that the limit monitor needs. |
| Give the pager a cgroup of its own, with a quota | The kernel stops all its threads for the rest of a period. A pager that gets no processor for some milliseconds of a burst [loses the race for the limit](holding-the-limit.md). |
| Take the pager's time out of the container's quota, each period | The kubelet and `docker update` write the same file, and runtimes size their thread pools by it. The pager itself would still have no bound. |
| Make faults wait while the pager is ahead of its rate | (chosen) |

Nearly all of a pager's work follows from faults: a page that comes in makes another go out, and new memory is filled by
faults too. So it is enough that a fault thread waits before it plans a fault, where it holds no lock and has claimed no
page. To the rest of the pager that looks like a slow donor. A program that waits cannot grow, so the wait does not endanger the limit.
There can be no deadlock, since no wait is longer than 100 ms. A fault that a ptrace stop, a new child or the helper has
does not wait at all.

## What it costs

`spillway run --pager-cpus N` at 20% over, on a local cluster of five hosts. Each cell has the job's seconds, and then the
CPUs that its pager used on average. Every run gave the right output. They are single runs on crowded cores, where
`hashjoin` without a cap took from 17 to 53 s, so trust the CPUs more than the seconds.

| cap | `sort` | `hashjoin` | `jvm` |
|---|---|---|---|
| enough memory | 10.8 | 7.4 | 11.0 |
| none | 12.5, 0.21 | 26.8, 0.50 | 22.2, 1.99 |
| 1 | 16.7, 0.19 | 21.1, 0.54 | 66.3, 0.95 |
| 0.5 | 20.9, 0.13 | 33.3, 0.44 | 120.5, 0.49 |
| 0.25 | 23.9, 0.15 | 67.6, 0.24 | 193.3, 0.25 |

The pager's work stays about the same, 44 to 63 s for `jvm`. So under a cap that binds, a job takes about that
divided by the cap. `sort` pages in bursts, and waited at 0.25 although its pager's average was below that.

A cap that is never reached has the pager read its clock every half millisecond. In one quieter pair of runs, with no cap and a cap of 64,
`hashjoin` took 18.6 and 19.0 s and its pager 11.0 and 11.1. Without a cap the clock is not read.

## What we got wrong

The first version made the pager's work grow: for `hashjoin` at 0.25, from 11 s to 27, and the job took 109 s. Pinning no handler within
a second of a wait gave 21 s and 85. And `jvm` still had not finished after 180 s. Each waiting thread slept only until the debt was paid,
half a millisecond at a time, and a profile showed about half of the allowance going on sleeping and waking. They now sleep 10 ms at a time.

## How it was checked

`tests/pager/test_cpu_cap.py` reads the pager's time from `/proc`. With `SPILLWAY_TEST_EXHAUSTIVE=1` it runs all the hazards
under a cap of 0.25, and they passed.
