# How the pager is judged

## Proving that pages were out

A test of a hazard is worthless if the pages it is about happen to be resident. There were two ways
to be sure.

- Write a small subject, then churn through ballast until `mincore` says the subject is gone. This
  assumes a policy: a scan-resistant one rightly keeps the subject and evicts the ballast.
- Make the subject half as large again as the limit. A third of it is then out under any policy, at
  no extra cost, and `mincore` only confirms it.

The second was chosen. `mincore` alone can't tell a remote page from one that the pager has staged,
so the limit is checked separately, from the cgroup's own files and the pager's resident size.

The programs were first run with no limit, on Linux 7.3 and 6.12, to check their idea of Linux
against Linux. An attempt to check them under kernel swap to zram too was cut off after 7 s, with
twenty running at once, and showed little: most had not finished, and two were OOM-killed.

The model numbers its mappings so that it calls `mremap` only within what must be one kernel
mapping. Tolerating `EFAULT` instead would have hidden a pager that splits the program's mappings.

## The peak

The limit is the peak of the process tree's anonymous and shared memory, over the overrun. Summing
`RssAnon` counts forked pages twice, `smaps_rollup` is too slow to catch a brief peak, and the
cgroup's own high-water mark includes page cache. So the unconstrained run has a cgroup of its own,
whose `memory.stat` is read every 10 ms. Two runs of each program agreed to within 0.4%.

## Which programs are hard

Share of the unconstrained run spent above peak / 1.2, from one run each on a busy machine
(`make bench` prints it):

| | |
|---|---|
| gentle | sort 27%, pandas 6%, sqlite 46%, matmul 71%, redis 35% |
| hard | go 54%, pipeline 77%, hashjoin 78%, jvm 85%, hotset 89%, columns 92%, graph 94% |
| forking | pool 91%, bgsave 9% |

The JVM job was halved in length after this was measured. The programs were written before the pager
existed, and were not tuned to it. The two that fork are reported apart, because they test sharing
more than policy.

## The soak

`tests/pager/soak.py` picks a model, a hazard or another project's tester at random, and pauses the
pager, the program and donors for 1 to 100 ms while it runs. On a machine with a load average near 100
it met, in 4,767 runs, what the fixed tests never had:

| seen | cause |
|---|---|
| stress-ng died of `SIGSEGV`, 8 times | The container sat at the limit of cgroup v1, where a signal's frame cannot be written. We first blamed the pager's loan going to calls that were still running, and it came back. In the one traced without pauses, an adoption had failed for want of memory before the space's name was written, and no later one wrote it, so the process stayed resident. With the pager itself paused it can still happen. |
| A `pthread_join` hung | By reading: the list of threads was up to 10 ms old, so a new thread's record could leave just before it exited. Now the newest thread is asked for before each move. |
| A blocking `write` came back short | An ignored signal does reach a traced thread, and ended the call that was completing the write. |
| Everything stopped, with the helper in a fault | By reading: the helper, unsharing pages for one evictor, touched a page that a second had taken but not sent, and the second was waiting for the helper. Such pages are now served from the buffer. |

A "page is lost" line had once been seen with no fault injected. By reading, a process that exits takes
with it the pages in its staging area, and another of its threads may be waiting for one. That is no
longer reported.

In all, 25 runs failed, and none of the last 1,523. There were 3,668 donor kills and 98,397 pauses, and
557 million pages came back. In two of the failures, a reader of a socket found its stream out of step: see
[failures that were seen once](unexplained-failures.md).
