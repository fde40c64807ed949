# The schedule of the tests

`.ci/run` took 34 minutes on 32 cores, as six targets in a row, most of which left most cores idle. The aims are 20 minutes, and 10 for `make test`.

## What may not run side by side

| | why |
|---|---|
| The machine's swap, and the pager | The pager uses `MADV_PAGEOUT`, which ignores swappiness. So a cgroup with a swappiness of 0, which was the first idea, is not enough. |
| The machine's swap, and files in tmpfs | This machine's DAMON pages out unmapped pages that have been idle for a minute. It spares anonymous memory. |
| A test with a deadline, and any other user of the disk | Donors write through, and some of those tests throttle the disk. So they stay in one lane, and guests beside them have their disks in `/dev/shm`. |

## The schedule with the pager

After one build, `scripts/run-tests ci` has three phases. Each cell has cores of its own, of 32.

| | | |
|---|---|---|
| 8: the machine's swap, then the package's build | 6: the shared parts, unit tests, sanitized builds | 18: the swap engine's guests, six at a time; then those that time a stall, four at a time |
| 24: the pager, and lint | 8: sanitized tests, fuzzing, the soak | |
| 12: tests with deadlines | 20: the pager's guests, six at a time | |

The pager's repeats run by themselves after the second, as they did before: in the first whole run, `sort` on a full pool shared the disk with all of that phase, and passed its 240 s.
Other repeats and planted bugs are in the stage that their other marks give them. Guests are dealt out evenly from all files; before, the eight with four busy processors ran at once.
`make test` is the first phase without repeats, and then the deadlines that do not use the pager. The run ends with each stage's start and end, from which to adjust the shares.

No test left CI. Two pairings of a real program with a fault on swap became repeats, and the swap engine's test of a loan's 2 s now runs alone.

## With one engine

The pager's stages are gone, and what users relied on in them now runs on the machine's swap, which is one for the whole machine. A cluster and its swap take about a second
to come and go, and on three crowded cores the hazards alone are about 1,100 s of jobs. Taking turns, they would have made the run longer than the 1,220 s that it took with the pager.

| option | |
|---|---|
| Hazards in guests | One takes 5 to 40 s there at a limit of 8 MiB, against about 3 s on the machine at 16. So guests get a choice of them, and `make test-long` all. |
| A few tests that each run many hazards on a pool of threads | Built first: 147 s for all, eight at a time on three cores. A failure names no test, and the other tests still take turns. |
| **One cluster for a whole stage** (`swap_together`) | Each hazard is a test, and so is every test of `run`, `attach` and totals that harms no host. Those that restart an agent, or read its whole status, keep their own cluster. |

After one build, `scripts/run-tests ci` has two phases. Each cell has cores of its own, of 32.

| | | |
|---|---|---|
| 10: the machine's swap: the tests that share a cluster, the others, the soak | 7: the shared parts, unit tests, the package; the sanitized builds and their tests, fuzzing | 15: guests, five at a time |
| 12: tests with deadlines, first those that swap | 20: guests that time a stall, then the guests' repeats, then lint | |

The first column sets the length: each of its stages needs the swap or a quiet disk, so none can overlap another. The shares are estimates from runs of single files; the run ends with each stage's start and end, from which to adjust them.

## Guests of one processor

Beside the machine's swap, the sweep's timed test failed once in twelve: its pages had left in 18 s, but sweeps had freed 1,031 of them, where it demands 2,000. Others took up to 232 s of their 240.
Making its two containers begin in turns, so that they surely share clusters, was tried and dropped: a second reader did not approve, and two runs of six then missed the 30 s.
The logs of two of those three failures were read, and in both the donors had left requests unanswered for seconds. So the test is unchanged, and three likely causes were removed, none measured alone:
guests' disks are in memory, read-ahead no longer looks every 300 µs at a container that only grows, and nothing polls on a host's only processor.

**That did not cure it** (bug 380). In the next whole run three guests failed, and it was stopped. On 7.3 the survivor's pages were on local disk, after donors had again left requests unanswered. On 6.12 a renewal began
before the victim's slots were free, and 44 s passed. The third was not identified. The real-time server probably starves the donors, now that a burst is no longer held by `memory.max`.
[Its causes](bug-380-one-slow-processor.md) were found later.

## Builds first

Seven cores carried the shared tests, those that wait, and two sanitized builds at once, all on one disk. Three of five tests that failed now and then were there.
All builds and the lint now come first, on every core, and the two phases above follow without them. Each failure is repeated at the very end in one line: the test, its line, what it saw, the machine's pressure and the last warning.
