# Capping the pager's processor time

## The problem

A pager runs outside its container, so that neither the memory limit nor a frozen cgroup can stop it. So its processor
time is outside the container's quota too, and [can be as much as the job's own](../README.md#how-fast). One container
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

`spillway run --pager-cpus N` at 20% over, on a local cluster of five hosts. These are single runs on shared cores, and
every one gave the right output. A cap of 64 is never reached, and shows the cost of looking at the clock.

| cap | `sort`: seconds | pager's CPUs | `hashjoin`: seconds | pager's CPUs |
|---|---|---|---|---|
| enough memory | 9.6 | | 8.7 | |
| none | 11.9 | 0.23 | 18.6 | 0.59 |
| 64 | 12.6 | 0.22 | 19.0 | 0.59 |
| 0.5 | 15.4 | 0.25 | 25.1 | 0.47 |
| 0.25 | 23.8 | 0.17 | 109.4 | 0.25 |

We expected the time under a cap to be the pager's usual processor time divided by the cap. For `hashjoin` at 0.25 it was
2.5 times that: the pager used 27 s instead of 11, mostly in its fault threads. So now no handler is pinned within
a second of a wait for the cap. That run then took 85 s, and the pager 21.

## How it was checked

`tests/pager/test_cpu_cap.py` reads the pager's time from `/proc`. With `SPILLWAY_TEST_EXHAUSTIVE=1` it runs all 130 hazards
under a cap of 0.25, and they passed.
