# The swap engine, tried by a user who wrote none of it

From 23d2007 to f2bdee6. "The machine" is Linux 7.3 with cgroup v1 and loop devices. Guests are 6.12 with v2 and ublk. All of it shared six
cores of a machine whose load average was 50 to 85, so the times say nothing about speed. No wrong byte was seen.

## Programs, on the machine

| program | limit, and need, in MiB | outcome |
|---|---|---|
| A Go program with a spike of garbage | 420, 570 | Right |
| Java with G1 | 300, 391 | Right |
| Java with ZGC, `-Xms380m` | 300, 410 | **Does not start:** [bug 370](bug-370-one-large-fallocate.md) |
| The same with `-Xms64m` | 300, 410 | Right in 34 s. An earlier run, beside the Arrow job and a guest, was cut off at 51 s. |
| Faults beside a balloon thread | 320, 431 | Right |
| Forked Python loaders | 272, 355 | Right |
| PostgreSQL's parallel hash join | 256, 331 | Right |
| A shuffle on tmpfs | 300, 391 | Right |
| Python's `shared_memory`, six workers | 2,100, 2,570 | The unconstrained run's digest, in 35 s |
| Arrow files in `/dev/shm` | 2,750, 3,270 | Likewise, in 64 s. An earlier run was cut off at 55 s. |
| `gdb` with a breakpoint and `gcore`; `strace -f` | 24; 16 | Right |
| The 19 hazards of `tests/swap/test_program_hazards.py` | 16, 24 or more | Right |

Of all the pager's 272 hazards, the first 72 by name were tried under 48 MiB, six at a time. 45 passed. Four stopped at their own check that
certain pages were out, which the kernel had kept in. 23 were cut off after 12 s. Those that were looked at were still taking faults, and the eight
that there was time to run again, under 16 MiB, passed. The other 15 are unsettled.

## Handling

| what | where | outcome |
|---|---|---|
| 30 `run`s at once under 8 MiB, with swap still off | machine | All right |
| SIGINT, SIGTERM, SIGHUP and SIGKILL to `run` | machine | The first three are in the report; no cgroup is left |
| Passing `--total` | machine | 137, with the reason |
| Three restarts of the agent while paging, two by SIGKILL | machine | Right, and the report is whole |
| `attach` by a relative path and a symlink, twice at once, killed, and letting go before and after it fits | machine | As documented, and the settings are restored |
| `status`, `top` and `doctor`; status and metrics with a name that has quotes, a newline and an escape | machine | Right |
| Bad options; limits under 8 MiB; 28 misspellings of the settings; a transport that the kernel lacks | both | Read rightly, or refused with the cause |
| `--set` twice | guest | Was refused. Fixed. |
| A cluster behind a symlink, its agent restarted by another path; a second cluster; `run` inside `run` | guest | Right |
| Two `swap off`s, or two `cluster down`s, at once in mid-job | guest | Right, and nothing is left. The report's peaks were wrong. Fixed. |
| `swap off` with a dead job's tmpfs file in swap | guest | The file is right |
| Full swap | guest | The job waits, and `status` says so. `doctor` said nothing; it now has a warning, which no test shows. |
| `swap off` or `cluster down` in a full pool | guest | **Pages were given up:** [bug 371](bug-371-swap-off-in-a-full-pool.md). Fixed, and checked on 6.1 with v1 and on 7.3 too. |
| `swapoff` by hand; `swap off` killed halfway | guest | **Later jobs waited:** [bug 372](bug-372-areas-went-off-unnoticed.md). Fixed for those. |
| `cluster down` killed halfway, and run again | guest | Failed with `EINVAL`, and a third one worked. That was before `swap off` learnt to wait for an earlier one, and was not tried again. |
| A deleted cluster folder | guest | [Bug 373](bug-373-deleted-cluster-folder.md) |
| Killing `run` after `swap off` | guest | [Bug 374](bug-374-job-outlives-run-after-swap-off.md) |

## Left as it is

- A second `attach` is told that the cgroup "has a pager already", though there is no pager.
- `run --memory 8000000T` is told that its cgroup has no memory limit.
- With `--borrow-limit 0 --disk-limit 0` on cgroup v1, a waiting container had 1.3 MiB in swap.
- `swap off` brought home only about 1 MiB a second in crowded guests. Its speed with gigabytes on real hardware was not measured.

## Not tried

Spark, Ray, the hook, and the cases of the earlier bugs.
