# The way of one fault

A program that probes at random waits for every miss, so its slowdown is the number of misses times
what one costs. Raw polled TCP with 10 µs of delay takes 18 to 21 µs; that is the floor.

Four kinds of virtual machine appear below: **A**, 32 Xeon cores; **B**, 8 Xeon cores; **C**, 32 EPYC
cores; **D**, 8 EPYC cores. B and D share their hosts, and the same run can take twice as long a minute
later, so compare only within a row or table. `make bench-faults` repeats the last table.

## Whose core

A fault with 20 µs of pretended work, and what it costs beyond that, at p50 (A):

| the server | µs | its CPU for each fault, with faults 100 µs apart |
|---|---|---|
| sleeps on another core | 58 | 43 µs |
| polls on another core | 31 | 148 µs |
| is pinned to the thread's core, with faults 2 µs apart | 31 | |
| is pinned there **in the idle class** | **5.5** | **8 µs** |

Pinning alone fails because the scheduler wakes the thread on some idle core, and the server then
chases it. A core that runs only idle-class work counts as free, so the thread stays. That is a
*shadow*. Without shadows, `hashjoin` at half size took 20.4 s instead of 12.1 (D).

## Where the microseconds go

Medians between clock readings in the server, for one thread faulting at random (D). The second column
is from a slower minute than the third, which is `hashjoin`.

| | first measured | now | |
|---|---|---|---|
| poll, leave the idle class | 3.1 | | now done while the request is on the wire |
| learn the address | 1.8 | 0.1 | see below |
| plan, find the page's donor | 2.9 | 2.3 | five dependent cache misses |
| send, and the donor's answer | 14.1 | 11.7 | raw TCP takes 9 |
| injected delay | 10.0 | 10.0 | |
| unseal, fingerprint | 1.5 | 1.1 | |
| copy in, record | 3.8 | 3.6 | |
| enter the idle class | 2.5 | 2.2 | |
| wake, two context switches, the fault itself | | | 6 in a bare program, 3 on A |

We had blamed the context switches for 45 µs on EPYC, and suspected the scheduler's timer. Both were
wrong: a bare userfaultfd exchange on one core takes 7 to 10 µs there, copy included, and 12,000 of
them wrote 187 model-specific registers.

## Not reading the userfaultfd

Faults and layout events share one queue, and reading an event lets the program run on. So nothing may
be read while a copy or move is in flight, and a move takes 150 to 270 µs. Checking first that no event
is pending would leave a window of a microsecond, whose price is a wrong page. Repairing a late copy
is no better, since the kernel wakes the program before `read()` has even returned to us.

But a fault need not be read to be served. A software performance counter writes the address of each of
a thread's faults to a ring, and a shadow takes it from there. If the map says that the page is out,
fetching it is right whoever is waiting, exactly as read-ahead is; and the wake-up reaches a fault that
was never read. So the rule stands untouched, and only first touches, events and threads without a
shadow still wait for it. The counter costs the thread 1.5 µs a fault, and saves three system calls.

A hinted fault is dropped if it is also read, since the shadow will wake the thread anyway. For a while
that was also done when another thread was bringing the page, and then the shadow wakes nobody. If the
program was woken without the page and faulted again just then, it slept for ever: in 2 of 92 runs of
the hazard `flood_by_stores` at a load of 170. With a pause of 30 ms put into that gap, 8 of 8 runs
hung, and none of 68 after the fix. No test forces that gap.

## Many threads

We took that rule for the reason why eight threads got only twice the rate of one. Counting showed
something else: **the shadows were switched off nine tenths of the time.** Some 25 starvations in three
seconds had doubled their rest up to 500 ms. Thousands of faults a second (D; each row against its own
control, run in turn, leaving out rounds in which the host took the processors away):

| attack | threads | before | after | |
|---|---|---|---|---|
| An inbox, so that each shadow gets its own thread's fault; the ring | 4 | 24, 28 | 17, 19 | still resting |
| Rest only when starving costs more than shadows gain; edge-triggered calls | 4 | 19, 21 | 40 | |
| Never rest | 8 | 26 | 30 | 6,300 starvations |
| Instead of resting, yield in the ordinary class | 8 | 21, 31, 26, 21 | 28, 39, 39, 36 | kept |
| The ring, against reading | 8 | 23, 41, 36, 31 | 28, 39, 39, 36 | kept |
| and with one thread, p50 in µs | 1 | 53, 49, 51 | 47, 46, 47 | p99 230 to 160 |
| Stay in the idle class throughout | 1 | 23.3, 22.8, 22.6 | 23.4, 23.4, 23.7 | dropped |
| Yield sooner or never, poll five times as long | 8 | 45 to 53 | 44 to 58 | no change |
| Don't read a fault that another server has taken | 4 | 53, 59 | 61, 67 | kept |

Commit de613cb has switches for the ring, for yielding and for staying idle. Staying idle takes 2 to
4 µs off the median, but adds to the tail, and `hashjoin` was no faster in four pairs of runs.

Two changes were made on the evidence of the profile alone, and not measured apart. A fault on a page
that is out no longer finishes its region's departure under the lock, which took 500 µs. Freed slots go
to the volume in batches, since waking its thread put 12 to 20 µs into a fault.

Earlier attacks on locks, when a fault under `jvm` waited 111 µs to be read and 122 for the volume (B):

| attack | result |
|---|---|
| Three evictors, and long copies outside the lock | With the change of policy that came with it, `matmul` went from 3.78 to 2.23. |
| `locate()` under its own lock | See [store-lock.md](store-lock.md). |
| Moves outside the lock; one thread reads for all who wait | Eight threads: 17,000 to 23,500 faults a second. |
| Read-ahead from the other copy | A demand's fetch fell from 175 to 126 µs (C). The job did not get faster. |
| Every copy outside the lock | Eight threads: 33,000 to 41,000 a second. |
| Shadows spin while their thread waits for read-ahead | 29,400 to 24,200 (C). Removed; it is in commit 369ab8e. |

## Waiting to read

Timers on real programs showed a stall that the report cannot see, since its clock starts when a fault has
been read. Under `jvm`, 50,000 faults had to be read, and each waited some 200 µs for a move to end:
11 s, beside the 32 s reported. Meanwhile the waiting reader held up every copy, for 12 to 16 s.

- Copies now go on until the move has ended. Read-ahead's time spent giving way was halved.
- A thread's ring outlives its shadow, a shadow stops waiting to read once its ring has news, and a fault on a
  page that is on its way is not read at all.
- A region counts its slots instead of scanning them, and shares no cache line with the tree.

| seconds (C) | `fft` | `jvm` | `go` | `ledger` | eight threads, thousands a second |
|---|---|---|---|---|---|
| before | 28.2, 25.6, 26.2 | 31.3, 27.3, 28.0 | 14.7, 14.1, 14.4 | 14.6, 14.6, 13.5 | 40, 47, 42 |
| after | 24.7, 22.3, 22.9 | 31.2, 25.4, 26.3 | 16.4, 13.0, 15.9 | 15.6, 12.8, 16.2 | 44, 46, 51 |

So `fft` gains an eighth and `jvm` perhaps a twentieth; the others show nothing. It cost two bugs. Closing a spare ring
under the lock stalled faults for up to 35 ms. And [a wake-up was lost](#not-reading-the-userfaultfd), which hung programs.

The same timers put the map's lock at about 14 µs a fault, all told, most of it cache misses. That alone caps
one process at some 70,000 faults a second, however many cores there are. With 32, eight threads get 3.3 to 3.5
times the rate of one.

## What a fault costs the program

On C, `hashjoin` loses 98 µs for each fault, though the pager's part is 50. Its own processor time grows by 37,
and the profile puts over half of that in its own code. We take that for the TLB and caches, lost in two switches
of address space. Six runs of each at 45% of its size, in shuffled order; 3.1 s with enough memory:

| | seconds | |
|---|---|---|
| as it is | 12.3, 11.8, 12.7, 12.3, 13.3, 13.1 | |
| without the ring | 13.1, 12.3, 13.3, 13.4, 14.2, 14.1 | so it earns its keep |
| donors pause for 1 µs between polls, in case they share a core with the job | 12.2, 12.5, 12.7, 12.2, 13.0, 13.3 | no gain |
| the shadow stays in the idle class | 11.3, 11.6, 12.4, 11.8, 12.0, 12.8 | 5% |

The last was dropped once more. It holds locks in the idle class nine times as long, and a busy host was not tried.

## Where that leaves it

Three runs each, in turn, on D. "Now" includes the changes to the policy made meanwhile, which
brought pages in for each fault from 2.9 to 1.1.

| | raw TCP | commit 9d513c6 | now | aim |
|---|---|---|---|---|
| one thread, p50 µs | 21, 25, 20 | 58, 77, 83 | 51, 47, 46 | 2 times raw |
| p99 | 32, 52, 30 | 242, 226, 261 | 148, 132, 116 | 5 times |
| one thread, thousands a second | | 14, 12, 11 | 17, 18, 19 | |
| four threads | | 26, 28, 28 | 40, 48, 48 | |
| eight | | 24, 30, 33 | 50, 48, 47 | 5 times one |

The median is 1.9 to 2.4 times raw TCP's, and 1.7 to 2.0 on a quiet host (37 to 39 µs): **at the edge**. The p99
is **met**, at 2.5 to 4.7 times, unless the host takes the processors away.

Eight threads get 2 to 2.9 times the rate of one: **missed**. On eight cores they share with the donors
and the evictors, and a fault that takes 75 to 95 µs at the median takes 160 on average. Of that, 33 is
the reply, from one donor thread that must wait for a core; 17 is the map's lock; and 55 is thread and
shadow waiting their turns. Even alone a fault costs 45 µs of its own core, and the donor and evictor
some 15 more, so eight such cores could not pass six times. It has not been measured on a quiet machine
with cores to spare.

## A lost donor

`make bench-faults OPTIONS="--only loss"` kills the fullest donor one second into eight of steady work,
with a fault every 200 µs. Real programs are `make bench OPTIONS="--kill-donor --repeats 5 --percent 50"`.

| (D) | calm | killed | longest fault |
|---|---|---|---|
| `redis`, s | 10.8, 11.9, 12.0, 12.1, 11.7 | 10.9, 12.8, 12.4, 11.7, 12.2 | 5 ms |
| `hashjoin`, s | 8.6, 9.0, 8.4, 10.2, 9.8 | 9.5, 8.5, 9.5, 10.2, 9.7 | 21 ms |
| steady work, µs a step, median of six | 166 | 194 | 23 ms |
| the same on a crowded host | 181 | 298 | 24 ms |

The 100 ms is **met**. The two programs lose 3% on average, which is within the aim and within the
noise; but the kill comes when only half of their overflow is out. Steady work **missed** the aim: it
lost 12% (7 to 21), and 33 to 66% where waking a core is slow. The donors' counters show the home's reads
scattering over six others, each of which sees too few to keep polling, while a paced repair takes more
than seven seconds to make a new home.

In one calm run of three on the crowded host no donor became the home at all: the fullest had 224 of
768 MiB instead of 480, and the median fault took 215 µs instead of 60. [Both have since been mended](losing-the-home.md).

## Within the limit

`--only unspilled` (D): 9.6 ms to start and end, against an aim of 20. Over 150 pairs of runs, `sort` took
0.2% less under the pager (95% range: 3.0 less to 5.2 more) and `hashjoin` 1.2% more (0.3 less to 2.8
more). So **no cost shows, but this machine cannot resolve the 1%** that is aimed at.
