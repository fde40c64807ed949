# The way of one fault

A program that probes at random waits for every miss, so its slowdown is the number of misses times
what one costs. Raw polled TCP with 10 µs of delay takes 18 to 21 µs; that is the floor.

Three kinds of virtual machine appear below: **A**, 32 Xeon cores; **B**, 8 Xeon cores of a host
with other tenants; **C**, 32 EPYC cores. Compare only within a table. `make bench-faults` and
`make bench` repeat the last row of each.

## Whose core

A fault with 20 µs of pretended work, and what it costs beyond that, at p50 (A):

| the server | µs | its CPU for each fault, with faults 100 µs apart |
|---|---|---|
| sleeps on another core | 58 | 43 µs |
| polls on another core | 31 | 148 µs |
| is pinned to the thread's core, with faults 2 µs apart | 31 | |
| is pinned there **in the idle class** | **5.5** | **8 µs** |

Pinning alone fails because the scheduler wakes the thread on some idle core, and the server then
chases it: 3,323 migrations in 10,000 faults. A core that runs only idle-class work counts as free, so
the thread stays. That is a *shadow*. It leaves the idle class while it holds anything, which costs
3 µs (8.0 against 10.9, on B) and keeps it from being starved with a lock in its hand.

`hashjoin` went from 4.12 to 2.71 (B, one run each). But on C a shadow gains nothing, 99 µs against
97: some 45 µs of each fault there is spent outside the pager, which we take to be the two context
switches, and did not confirm. With eight threads on C it gives 24,000 to 29,000 faults a second
against 21,000.

## Locks

We guessed that the network would dominate. Timers around each step said otherwise (`jvm`, B, mean µs):

| waiting to read the fault | for the volume's lock | the rest of the fetch | for the lock again | copying |
|---|---|---|---|---|
| 111 | 77 | about 60 | 45 | 9 |

| attack | result |
|---|---|
| Three evictors, and long copies outside the lock | With the change of policy that came with it, `matmul` went from 3.78 to 2.23 (B). |
| `locate()` under its own lock | See [store-lock.md](store-lock.md). |
| Moves outside the lock; one thread reads for all who wait | Eight threads: 17,000 to 23,500 faults a second (B, back to back). No change in whole jobs beyond the noise. |
| Read-ahead from the other copy | A demand's fetch under `jvm` fell from 175 to 126 µs (C). The job did not get faster. |
| Every copy outside the lock | Eight threads: 33,000 to 41,000 a second (B, three machines). |
| Shadows spin while their thread waits for read-ahead | Migrations fell from 19,351 to 1,505, but so did the rate, from 29,400 to 24,200 (C). Removed; it is in commit 369ab8e. |

## Where that leaves it

One thread feels 41 to 69 µs at p50, 2.2 to 3.6 times raw TCP; the aim was 2. Eight threads get 1.8
to 2.6 times the rate of one; the aim was 5. Both are **missed**.

The second miss is structural. Faults and layout events share one queue, and reading an event lets
the program run on; so nothing may be read while any copy or move is in flight, and each read waits
for the slowest of them. Checking first that no event is pending would close all but a window of a
microsecond. We did not take that, because the price of the window is a wrong page. A kernel that
queued events apart from faults, or checked a move's source, would remove the limit.

Scans page in 1.8 to 2.6 GiB/s while evicting as much. That is 0.23 to 0.37 of a raw loopback stream
on B and 0.92 to 0.95 on C, where the stream is slower. Each page costs about 1.4 µs to copy in, and
1 in fingerprints. Bringing whole regions in as huge pages should cut the first to 0.8, by the
kernel's costs measured alone, and is the next thing to try.
