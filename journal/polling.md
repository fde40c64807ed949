# Polling, and the home donor

## The problem

Waking a sleeping core costs more than a round trip. But a donor that polls takes a core from its
own host's jobs.

The measurement: one thread reads random 4 KiB pages of 1 GiB through a `PageReader`, from 8 donor
processes on loopback with 10 µs of delay, either back to back or with 150 µs between reads, as a
program that computes between faults would. p50 in µs, two runs each on a busy 32-core machine.

| | back to back | 150 µs apart |
|---|---|---|
| donors never poll | 53, 55 | 64, 68 |
| poll for 60 µs after a demand | 32, 23 | 72, 54 |
| poll for 500 µs, no home donor | 25, 43 | 74, 86 |
| **poll for 500 µs, reads go to one home donor** | **22, 25** | **22, 30** |

Neither half works without the other. With reads spread over several donors, each sees them too
seldom to stay awake, and if they did stay awake it would cost several cores. So placement keeps the
first copy on one donor, and lets the other copies even out the load. Read-ahead starts no poll.

## For how long

At first any two demands within 500 µs started a poll of 500 µs, and `redis`'s donors burnt 6 s for
26,000 faults. Now the donor keeps a score for seven lengths from none to 960 µs: what each would have
earned lately, if catching a request is worth so much polling. It uses the best.

Programs at half size and 20% over, on 8 EPYC cores, taken in turn; commit 0dd7f5d has the switch.

| a catch is worth | nothing | 200 µs | **600 µs** |
|---|---|---|---|
| `hashjoin`: seconds | 13.0 | 9.2 | 8.3 |
| CPU of pager + donors | 10.5 + 3.8 | 6.5 + 8.9 | 5.9 + 8.3 |
| `sqlite`: seconds | 12.8, 13.4, 10.6 | 11.6, 11.2, 9.5 | 11.7, 9.4, 10.2 |
| CPU, mean | 5.8 + 3.7 | 3.9 + 5.5 | 3.9 + 5.7 |
| `redis`: seconds | 10.9, 10.1 | 10.0, 10.0 | 10.1, 10.0 |
| CPU, mean | 3.1 + 2.0 | 2.6 + 2.9 | 2.5 + 4.1 |

**Sleeping saves almost nothing:** it adds 35 µs to a fault, which the pager then spends waiting. We first
chose 200 µs, as good as 600 and cheaper. Then on a slower host `redis`'s faults came just too far apart,
the donor slept, which put them further apart still, and its median wait rose from 38 µs to 60. The job's
time comes first, so it is 600.

The aim, that pager and donors use half of the job's CPU, is **missed** by all of these: 0.66 for `redis`,
1.1 for `sqlite` and 3 for `hashjoin`, against 1.1, 1.6 and 3.7 at commit 9d513c6. A program that waits for
faults half of its time cannot meet it with any setting, since a fault's work alone is then as much as its
own. Some of the donors' share is not polling but the kernel clearing new slabs, which is slow in a
virtual machine: at least 1.5 s of `redis`'s.

Idle, with pages out, a pager takes 0.3% of a core and an agent 0.2 to 0.3%: counters, and leases.

## Programs with many threads

A fault holds up one thread. In an engine with eight, 600 µs of polling bought 35 µs of an eighth of the job, and
polling was the largest part of the donors' CPU time. A volume of over 2 GiB also has more than one home, and each polled.

The donor cannot see a program's threads, but the borrower can see its faults overlap. If one of the last 32 did, a
read carries a flag, and catching it is worth 100 µs. Faults that come within a few tens of microseconds are still caught,
and a program with one thread never sets the flag.

The engines of `make bench` at 20% over, with one pager and eight donors, taken in turn on 16 busy cores. CPU seconds:

| | the donors' event loops: 600 µs | 100 µs | their disk threads | clearing new slabs |
|---|---|---|---|---|
| `duckdb` (150 s of its own) | 15.3, 13.9 | 7.6, 6.9 | 1.7 to 2.3 | 7.1 to 9.6 |
| `memcached` | 70.1, 48.1 | 21.1, 20.9 | 2.2 to 2.6 | 7.4 to 12.6 |

Wall times varied twofold with the machine's other load, and showed no loss: 73 and 46 s against 72 and 40 for `memcached`.
If no fault were caught at all, its 10,000 a second would cost it about 4%. On a quiet machine, with 945d8b4 and in turn, it took
48.1, 49.0 and 47.1 s, and 46.9, 47.2 and 47.9 with the flag never set. Without the flag its median wait fell from 90 to 61 µs, and its donors'
CPU time rose from 43% of the job's to 75%. So the flag stayed.

**That one comparison misled us.** `memcached`, `go` and `pipeline` had all become slower than on aa5b859, and we searched the policy for the cause. On 8-core EPYC
virtual machines, three values taken in turn gave these means of seconds / µs of median wait / donors' CPU as a share of the job's:

| a catch is worth | 100 µs | **300 µs** (chosen) | 600 µs |
|---|---|---|---|
| `memcached`, 5 to 7 runs each on five machines | 52.5 / 92 / 38% | 44.7 / 51 / 58% | 48.3 / 52 / 67% |
| `pipeline`, 6 runs on three | 10.1 / 149 / 22% | 9.8 / 122 / 40% | 9.7 / 109 / 44% |
| `duckdb` and `polars`: donors' CPU | 9 to 12% | 10 to 12% | 10 to 13% |

A sixth machine is left out: its runs of `memcached` took 72 s with 100 µs and 109 s with 300, as its host got busier. The job's time comes first, and the engines whose faults
are far apart hardly poll more, so it is now 300.

So `duckdb`'s donors take 11 to 12% of its CPU time, against an aim of 10%. Half of that is the kernel clearing new slabs, and
nearly all of this is the hypervisor's doing: `MADV_POPULATE_WRITE` takes 0.1 s a GiB on memory that was just freed, and 2.2 s
on memory that the guest had reported as free. Keeping released slabs would not help, since `duckdb` leases 111 stripes and
holds 106 at its peak. `memcached` misses the aim by far, with or without polling: it makes 400,000 small reads.

## A wrong guess: a poller will notice when it is in the way

The first version backed off when a poll took long, taking that for preemption. With the borrower
and four donors confined to one core by `taskset`, a read through the volume took **524 µs**: the
poller was not being preempted, it was keeping its own peer off the core for the whole of its poll.

Now the loop yields between empty polls, which costs next to nothing on an idle core, and times the
yield. A peer gives the core back in microseconds. If others keep it for whole time slices, the loop
stops polling for 20 ms, doubling up to 1 s, because a sleeper is woken ahead of them and a poller
is not.

| p50 / p99, µs | before | after |
|---|---|---|
| free cores, through the volume | 23 / 58 | 23 / 57 |
| one core, through the volume | 524 / 606 | 23 / 38 |
| one core, through a reader | 22 / 524 | 22 / 52 |
| two cores and four busy loops, through the volume | 524 / 6,600 | 25 / 3,500 |

In the last case 105,000 reads set off one hedge, and nothing was rerouted or repaired. The 10 ms
before a hedge is above the scheduler's usual worst, and repair takes 3 s of silence.

## A second wrong guess: it is enough to time the yields

On two cores, `jvm` at twice its limit kept its donors busy for 32 and 40 s, against 19 with polling off, while a dozen of
its threads wanted those cores. Faulting threads run in bursts far shorter than a time slice, and take the core when
they wake, not when it is offered. Now every empty poll is timed, and short absences count too, at half their length.

Seconds for 26 paging tests, three at a time on two cores of a busy machine, in turn:

| as it was | donors never poll | nobody polls | **every empty poll is timed** |
|---|---|---|---|
| 131, 105, 104 | 91 | 90, 88 | 94, 89 |

Alone on two cores, at 8% of their size, programs lost nothing that three pairs of runs can show. `sort` went from 18, 25 and 24 s to
17, 23 and 18, `go` from 4.5, 5.5 and 5.0 to 5.0, 3.6 and 3.5, and `matmul` stayed at 7.3. `sqlite` went from 9.5, 11.5 and 9.9 to 19.6,
10.0 and 9.0; the slow run took twice the faults, at the same median wait. It was not measured on more cores.

## A crowd

`make bench-crowd` has 25 containers spill at once. Thirteen fault as fast as they can, and twelve
compute for 500 µs between faults. The donors share the cores.

We expected to find pollers in each other's way. But on two cores the profile showed **60% of the time in
the wardens and censuses**, which run at real-time priority, 200 times a second each. They now slow down
while no process or mapping appears: the warden to 25 ms, the census to 100. Growth still wakes them
through the kernel's thresholds. A fetch now also yields once its reply is late, and goes straight to
sleep after a few polls in vain.

| 8 EPYC cores, or two of them | faults a second: greedy + light | slowest over median | longest fault, ms | cores for pagers |
|---|---|---|---|---|
| eight cores, commit 9d513c6 | 15,900 + 4,000 | 0.78 | 105 | 4.2 |
| now | 32,000 + 5,100 | 0.69 | 132 | 3.2 |
| two cores, 9d513c6 | 1,100 + 390 | 0.82 | 330 | 1.5 |
| now | 3,700 + 910 | 0.56 | 168 | 1.0 |
| two containers on two cores, 9d513c6 | 4,100 + 1,060 | | 13 | 0.7 |
| now | 6,700 + 1,440 | | 19 | 0.6 |

None starves, though the shares are less even than when all were slow. Giving a lone thread a shadow
that yields made the crowd slower, 24,600 against 33,600 on eight cores, so only a container with several
faulting threads gets those (the switch is in commit de613cb).

**Not measured:** the crowd under cgroup v2, or with much page cache. There the warden has no thresholds
and looks up to 2,000 times a second, so 25 of them may well take a core or more.

## Injected delay

The borrower holds each reply until its arrival plus the delay, and works on meanwhile. Holding it
at the donor would have kept the donor's core spinning for the test's sake. The link caps are the
same hold, with the time taken from queues that the processes share through a mapped file.
