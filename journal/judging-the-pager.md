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
