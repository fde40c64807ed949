# The tests on a small or fresh machine

## Two cores

`make test` should pass on two cores within 15 minutes. We run it in a fresh clone, without ccache,
under `taskset` on two cores of a larger machine.

At first it also made two sanitized builds and ran lint, and after 19 minutes it had reached only
those. One guest under qemu had run out of time by then: it was given four processors, as many as the
machine had rather than as many as the tests might use, and its threads spun while waiting for each
other.

Now the guest gets the processors that there are, its longest hazard has a guest of its own, and lint
and the sanitizers are targets of their own, which CI also makes. All passed:

| | seconds |
|---|---|
| building | 226 |
| unit tests | 18 |
| black-box tests, three at a time, beside those that wait | 733 |
| tests with deadlines, one at a time | 141 |
| **in all** | **1,118** |

With more tests that became 1,337 s. The two cores are busy nearly throughout, so only less work helps. We
gave each of pytest's workers a `cpuacct` cgroup, to learn each test's processor time, daemons included.

| change | processor seconds, before and after |
|---|---|
| Each folder is compiled as one unit, and the test programs share one copy of fmt's core. | 469, 258 |
| Guests run one at a time, beside only the end of the build and the unit tests, at the lowest priority. A guest's processor spins while the other is kept waiting. | 422, 305 |
| A program's tests go to one worker, which runs it unconstrained once, not up to three times. | 412, 358, with noise |
| The planted bugs test the checkers, not the system. They are now `make test-planted`, which CI makes too. | moved |

No fault test was changed. The machine's other cores were busy, at a load of 50 to 200:

| seconds | cold, `/var/tmp` on a disk in memory | cold, on a disk that others saturated | built, on a disk in memory, cores shared |
|---|---|---|---|
| building the program | 96 | 101 | 1 |
| guests, the rest of the build, unit tests | 222 | 212 | 282 |
| black-box tests, three at a time | 482 | 594 | 533 |
| tests with deadlines, one at a time | 125 | 147 | 135 |
| **in all** | **925** | **1,054** | **951** |

The first run passed. The other two have a few more tests, and four cases in them failed on a sample record that
lacked a field. In the second, the test below also ran out of time. So 15 minutes was still missed, in the
best run by 25 s. It took 1,670 s of processor time, so no schedule can do
better than 835, and nearly all that is left is fault and paging tests.

What did not help: `-O1`, `-g0` or more precompiled headers; kernel options that spare a guest work, such
as `norandmaps` and `init_on_alloc=0`; and hiding AES-NI from a guest's libgcrypt, which made it six times slower.

### Inside 15 minutes

| change | effect |
|---|---|
| A quarter of a guest's time was in qemu's carry-less multiplication, for fingerprints. They now [do without](getting-into-a-process.md#telling-that-a-page-is-unchanged). | The guests alone: 278 processor seconds, then 166. |
| A fault reads the local disk itself (below). | One test: 70, then 30. |
| [Pollers rest](polling.md#a-second-wrong-guess-it-is-enough-to-time-the-yields) when others keep taking the core. | 26 paging tests: 104 s, then 91. |
| GCC collects its garbage less often. | 1 to 11% of a file's time. |
| Four tests run at a time, and two that mostly wait start early. | Not measured apart. |
| Seven cases that repeat others are now `make test-repeats`, which CI makes too. None was changed. | About 170 processor seconds moved. |

Cold clones, while the machine's other cores had a load of 30 to 70, which alone moved the build between 94 and 122 s:

| seconds | the first two changes | also the next two, and three cases moved | all |
|---|---|---|---|
| building the program | 122 | 94 | 119 |
| guests, the rest of the build, unit tests | 154 | 156 | 201 |
| black-box tests | 467 | 442 | 423 |
| tests with deadlines | 131 | 164 | 141 |
| **in all** | **874** | **856** | **884** |

All three passed. That is inside the limit, but with little slack on a busy machine: the gains between these runs
are smaller than its noise.

Two tests under qemu run only with `CI=true` or `SPILLWAY_TEST_EXHAUSTIVE=1`, and are not in these figures. That
of a paused pager is one. That of memory compaction runs for 150 s by the clock, because
[20 s let the bug through](independent-check.md).

## A test that a busy disk stretches

`sort` at twice its limit with the pool full took 87 to 235 s of the 240 that it may, and once more than that. Unconstrained it takes 0.6 s.
Its last merges read the lines in random order, and of a limit of 33 MiB it keeps 21, since a quarter is the
pager's reserve. So it takes some 290,000 faults, two at a time at most, and each is a read of the disk. They
took 0.23 ms at the median, but 0.9 ms on average while others saturated the disk.

On top of that, whole regions were fetched over and over, because [the guard against that was
blind](replacement.md) under so small a limit. Mending it cut what is read from the disk from 6.0 to 4.0 GB, and
halved the time from donors.

We blamed the disk for the rest, but on a quiet one a fault still took 0.25 ms, and the pager was busy for 60 s of 85.
Read-ahead and batching did reach the disk. What did not was the short cut: each read went from the fault's thread to the
volume's, to a disk worker and back, where it woke every waiting thread, and it queued behind that worker's read-ahead
and writes. Now the fault's thread reads the file itself, and the seal catches a place that has been reused, as it does
on a donor. Single runs on two cores, under `perf`:

| | seconds | the pager's processor seconds | faults | wait, p50 / p99, µs | pager's peak, MiB |
|---|---|---|---|---|---|
| through the volume | 85 | 60 | 278,000 | 250 / 1,310 | 23 |
| by the short cut | 34 | 24 | 321,000 | 80 / 434 | 29 |

The memory was the buffers through which those threads read scattered pages. At a quarter of the size they were no slower,
and the peak is 23 MiB again. The faults remain, so **a busy disk still stretches this test:** beside other tests and others'
use of the disk it has since taken 82 and 114 s.

## A fresh Debian 12

    debootstrap --variant=minbase --include=make bookworm ROOT

In a clean clone inside that, with the machine's `/proc`, `/sys` and `/dev`, `make` and `make demo`
worked, but every test under qemu failed: Debian's 6.12 kernel is only in the security archive, which
such a root does not list. The harness now consults that archive by itself if apt knows no such package.

On a second fresh root, at cd94192, all three passed. `make test` took 498 s on 16 shared cores, after `make`
and the installing of its packages, and skipped only the two tests named above.

On a third, at 8dcbbb2 and on two cores, `make demo` passed and no package was missing. `make test` took 768 s from a cold
build, after 110 s of installing, and **one test failed:** in a guest, the end of an earlier child interrupted the script's
own opening of a pipe. The script now opens it again. Only that test was repeated afterwards.
