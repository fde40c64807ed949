# The swap engine before it became the default, checked by someone who wrote none of it

The question was whether the tests that held the pager hold this engine too. "The machine" is Linux 7.3 with cgroup v1 and loop devices, and its kernel
cannot be swept. Runs on its swap had 12 cores, at loads of 40 to 140 on 32. **No wrong byte or lost page was seen.** [The promise checks](promise-checks.md) have their own page.

## The hazards

All 272, on 71c158e under 16 MiB, 24 at a time on one host, in 64 s. `swap/test_long_checks` repeats it.

| outcome | hazards |
|---|---|
| Passed | 264. Of the 19 that [had given no verdict](swap-engine-tried.md), none is unsettled. |
| Demand what only the pager does | Seven, which `tests/soak/hazards.py` names: three refusals of calls, three kinds of pages that must stay resident, and a registration with a userfaultfd. Each stopped at that demand, so its later checks of bytes did not run. |
| **Died of `SIGSEGV`** | `flood_by_populate`: bug 440 |

## The cases of the first review

Those that are about programs, on 71c158e and 1a9b3bf. They shared one host, 15 to 20 at a time, where each was written to have a machine to itself, so their time limits were hard to meet.
Those that the end of a turn had cut off, and two that had run out of their own time, ran a second time.

| outcome | cases |
|---|---|
| Held | 52. One, of shared memory beside spawning processes, had run out of its 25 s the first time. |
| Showed their bug | A total that is lowered to the resident size (442); buffered io_uring at the limit (443), both times |
| No verdict, for lack of time | Five: `realloc` under `strace`, beside a paused `run`, and beside a long discard; a fork beside a discard; protection that cannot be restored |
| No verdict, by their nature | One looks for the pager's helper. One must kill a donor, which a shared host did not allow. |
| Not run | Those that need a cluster of their own (loans, quotas, restarts, unread logs, a hardened kernel), and those of attackers |

Spark and Ray have still not run. Nor has ZGC with a large `-Xms`, since the fix of bug 370.

## The audit, the soak and the test on separate machines

All three now take `--engine`, with the same faults, limits and verdicts. A machine has one swap, which makes for these differences:

| | on swap |
|---|---|
| The audit | All programs are on one host, and trials run one at a time. Only with `--own-machine` is the swap server paused with its host, and do programs run beyond the model. |
| The soak | The lanes share a host, so a donor is killed only when the last repair has ended, which must take under 30 s. With `--own-machine` the server is paused too. |
| Separate machines | The server is killed too. P5 also weighs the areas' pages against what the host's containers need. |

| run | result |
|---|---|
| The audit on swap, 71c158e, seed 4401 | Did not start: bug 441 |
| The same on f7b39be: four episodes, two programs | **P5 broken** (360, before areas were renewed). Of 660,651 pages none was wrong. `puppet` moved 60 MB/s, and took 130 s of the 180 allowed. |
| `tests/machines`, 2f0ac45: three hosts in one guest (6.12, v2, ublk), with a tiny load. The server was killed twice and paused, and two agents were killed. | The program and both devices were right, and the areas were left with 72 KiB. **P5 was reported, wrongly:** areas whose agent was away for 38 s were taken for dead. The verdict now counts from a volume's last sighting. |
| The soak on swap, 1ad45c2, seed 4405: a minute in such a guest, with one hazard under 8 MiB | Passed: two runs, two killed donors and 278 pauses, none of them the server's. |
| The pager's soak and one trial of its audit, on one shared core | **Both failed on time:** two runs of `model` passed 180 s, and five reclaims took up to 2.2 s. Both then passed on more cores. |

## Bugs

| bug | |
|---|---|
| 440 | Eight threads that fill 64 MiB under a limit of 16 got `SIGSEGV` in their first second: 3 of 17 runs, then 3 of 54. Beside those 54, none of 55 did with `GLIBC_TUNABLES=glibc.pthread.rseq=0`. So it is probably the kernel's own write to a thread's rseq area: on cgroup v1 that cannot wait once reclaim has given up. Under 128 MiB none of 97 died. **Open.** |
| 441 | An agent whose group was not 0 could not open its own FUSE file, and so had no swap. Fixed: `LoopDeviceOfAnotherGroup`. |
| 442 | As [bug 60](bug-60-total-lowered-to-the-resident-size.md): a total that is lowered to exactly the resident size goes unnoticed. With 64 MiB, a container grew to 200. **Open.** |
| 443 | `fio` with a polling io_uring, and 192 buffered writes of 1 MiB in flight, had not ended after 60 s under 128 MiB. A quarter of that size had not ended after 90 s in a guest with 6.1. Whether it hangs or crawls is not known. **Open.** |
