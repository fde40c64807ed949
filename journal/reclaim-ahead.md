# Reclaiming ahead: a first look, and no tuning yet

**Problem.** At its limit, a container's own threads do the kernel's reclaim. A first trial kept a fixed 96 MiB free from outside, and took six engines
from 1.58–2.45 to 1.46–2.19. A fixed headroom is too much for a small or idle container and too little for a quick one. So the adviser keeps free what
the container would take in some time at its recent rate, and uses more threads the less of that is left. Open: that time, and how many threads.

**How it was measured.** Engines at a quarter of their size, 20% over, cgroup v1, Linux 7.3, loop devices, donors without disks. The job, the server and four
agents shared four cores of a machine whose load was 34 to 164, so **the times decide nothing**. `memory.failcnt`, the number of times that the job's own
threads met the limit, repeated well. Two runs of `polars` each, which took 12.7 s with enough memory:

| threads at most | headroom | met the limit, thousands | MiB paged in | job's CPU, s | wall, s |
|---|---|---|---|---|---|
| none | | 204, 210 | 715, 730 | 56.6, 43.8 | 31.7, 24.3 |
| 1 | 50 ms | 257, 238 | 904, 842 | 60.3, 48.7 | 35.3, 27.1 |
| 4 | 10 ms | 56, 54 | 1,001, 1,043 | 49.0, 43.3 | 32.9, 27.5 |
| **4** | **50 ms** | 27, 19 | 800, 880 | 49.6, 42.6 | 29.3, 27.3 |
| 4 | 150 ms, up to 1/8 of the limit (one run) | 9 | 1,086 | 43.7 | 31.2 |

- One thread does not keep up, and is worse than none.
- Four threads and 50 ms spare the job nine tenths of its meetings with the limit, for 12 to 21% more pages in. That was the first guess, and it stays.
- **No gain in wall time was shown.** The job had no idle core to which reclaim could move.

| wall, s | none | 1 thread | 4 threads, 50 ms | 4 threads, 15 ms | enough memory |
|---|---|---|---|---|---|
| `duckdb` | 14.0, 13.8 | 16.2, 15.0 | 13.4, 14.5 | 17.8, 15.6 | 11.1, 13.6 |
| `memcached` | 24.5 | 24.2 | 27.7 | | 7.4 |

One pass over 240 MiB under a limit of 200 took 4 to 5 s (once 8) with none, one or four threads, so reclaim is not what holds loops up.

**Next:** repeat this on a quiet machine with cores to spare, at full size and on v2. If wall time still gains nothing, reclaim ahead only while cores are idle.
