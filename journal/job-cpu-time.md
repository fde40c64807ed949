# Counting a job's processor time

**The problem.** `job_cpu_seconds` came from `wait4` of the command, which counts only the descendants that were waited for.
`run --memory 256M --report r.json -- sh -c '(timeout 3 sha256sum /dev/zero &)'` reported 0.004 s for 3 s of work.

| option | |
|---|---|
| The cgroup's counter | Free and exact on v2. On v1 it needs a second cgroup, in a hierarchy that is usually shared with `cpu`, which would change how the job is scheduled. Not built. |
| Make `run` a subreaper | Free. But the job can tell (`getppid`, orphaned process groups), children of a parent that ignores `SIGCHLD` are still missed, and the reaping would race the pager's tracers. Not built. |
| **An inherited `task-clock` counter of `perf_event_open`** | Chosen: one call, the same on both versions of cgroups. |

**The cost.** Two processes that pass a byte to and fro 100,000 times on one core took 0.66, 0.63 and 0.72 s without the counter and
0.73, 0.80 and 0.84 s with it, in turn, on a busy machine: about 0.6 µs for each context switch. So it is opened only for `--report`.

**What is left.** The kernel takes the counter from a process that runs a setuid program (by reading). The report gives the larger of the counter and `wait4`'s figure,
so it is too low only for a job that has both such a program and orphans.

**Test.** `test_the_report_counts_the_processor_time_of_every_process_once`.
