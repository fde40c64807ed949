# Failures that were seen once or twice

Each could have been a bug that loses data, so each was hunted on crowded cores. This table holds all of them against the numbered
bugs. "Not tried" means that there was no cheap way to. The runs were on ad799a6 or a little later, on four crowded cores of Linux 7.3 with cgroup v1.

| | failure | does a bug explain it? | tried again |
|---|---|---|---|
| 1 | A `SIGSEGV` that the kernel forced, after short pauses | Probably [49](bug-49-paused-pager-fails-calls.md): a signal frame with no memory for it. Not proved. | The soak with `--only signal` and `--only flood`, seed 1701: no `SIGSEGV` in 240 and 47 runs, with 1,418 pauses of the pager. |
| 2 | [A container that fell silent](#a-container-that-fell-silent) | **No.** | `test_pagers_outlive_the_agent` passed 25 times. |
| 3 | Twice, a healthy container was killed as full of what cannot be paged | **Not known.** Bugs 40 and 41 give that message, but nothing shows that either's trigger was there. | None in the 575 runs of the soak in this table, nor in 89 of any program with seed 1704. None of them cut a host off, or reclaimed. |
| 4 | Three short counts with no signal | **No.** Bugs 75 to 77 and 92 were in that code, which has been rewritten, but none gives this. | The soak with `--only blocking_writes_are_whole`, seed 1703: none in 189 runs. Four hazards of whole transfers passed 15 times each. That is too few calls to rule it out. |
| 5 | [A socket's stream out of step](#a-sockets-stream-out-of-step) | Very likely [59](bug-59-valid-calls-failed.md), in a part that is **still open**. | A short `recv` in 1 of those 240 runs, and in 2 of 99 with `--only ignored_signals`, seed 1702. The scene `ignored_signals_come_while_the_first_thread_writes` now shows it with no pause: 3 runs of 3, and 0 of 5 without a pager. |
| 6 | [A wrong answer from the baseline](#a-wrong-answer-from-the-baseline) | No, but almost surely the one that 933f90f mended. | Not tried. |
| 7 | [Guests that panic with `int3`](#a-guest-that-trapped-on-a-breakpoint-which-was-no-longer-there) | No. Probably qemu. | Not tried. |
| 8 | [A core limit that was not put back](#a-core-limit-that-was-not-put-back) | No. Probably the race that is mended below. | The test of that race passed 25 times, and `test_run_attach_and_kill` 3 times under qemu. |
| 9 | `SIGBUS` in `test_an_unchanged_page_is_sent_again...`, and two failures whose output was lost | No. The first is probably what 91187ac mended. The other two are **not known**. | It passed 25 times. |
| 10 | 16 pages left after the limit had risen | No. Probably what 421f26b mended. It harms no page. | Its test passed 25 times. |
| 11 | `attach` did not let go while a page-out took seconds | No, but it is understood: it waits 20 s for page-outs. | With all donors paused for 5 s and for 25 s, once each, it let go. With no local disk, it did after 5 s. After 25 s it had logged why it could not, and carried on: signal it again. |
| 12 | A program that wrote through a ring was ended after 60 s | Perhaps 49, in its open part about buffered io_uring. There is no record. | Not tried. |
| 13 | A donor lent a quarter of what it should, and parked | **Not known.** A stalled disk would do it, and so might the reclaims that [88](bug-88-herd-overcommits-donors.md) causes. | Not tried: it takes 40 GB. |
| 14 | One fault took 0.96 s | **No.** | Not tried: crowded cores would hide it. |
| 15 | A machine vanished | **Not known.** Bugs 88 and 32 can each use up a host's memory, but its neighbours had plenty. | Not tried: it takes separate machines. |
| 16 | [A stopped load process died](#a-load-process-that-died-in-a-two-minute-pause) | No. Very likely the harness's `SIGHUP`. | Its test passed 25 times. |
| 17 | ThreadSanitizer failed 17 tests of shared memory | No. Surely GCC's atomic shared pointers, which its reports named and which are gone. | Not by hand. CI now runs seven hazards under it, one of them on shared memory. |
| 18 | A pager stalled for good, in 1 of 18 runs on Linux 6.12 with swap, KSM, small huge pages and forced compaction | **Not known.** `ksmd` and `khugepaged` were blocked too, which points to a lock in the kernel. The hangs of bugs 37, 95 and 96 would not obviously block them. | An independent tester's random calls held in such a guest, on the mended code. [A further hunt](#swap-ksm-and-small-huge-pages) met no such stall, but found another bug. |

## A hazard of shared memory that failed once in CI

`cold_shared_pages_lose_no_write_of_processes_that_come_and_go` failed under the pager on 9b7cce4d, and its output was not kept. It was no timeout, since its stage took 72 s. **The cause is not known.**
On that commit it passed 285 whole runs and 289 starts, on crowded cores or with cores taken away for up to 120 ms. With pager and watchdog paused at random, `fork` failed with `ENOMEM` in 1 run of 16,
which is [bug 49](bug-49-paused-pager-fails-calls.md). The same CI run met [bug 1014](bug-1014-sleeper-cannot-be-attached-to.md), which would also do. No run counted wrongly. A test run now repeats each failure's gist at its end.

Reading the code then found [bug 1140](bug-1140-child-of-a-slow-fork-read-zeros.md), which gives wrong bytes, and is fixed. The hazard begins with just what that needs: threads fork while the first child drives the container
to its limit. It would take a fork that got no processor for as long as the attach and the search of the host. With the output lost, nothing shows that it was this one.

## Swap, KSM and small huge pages

The guest was Linux 6.12.124 with four processors. It had a swap file that the container was made to use, KSM for all of the program's memory, huge pages of every size from 16 KiB, and
compaction twice a second. We ran the model about 50 times with all of those, and 12 times with swap or the rest alone; also five hazards twice, and a dozen runs of a program that pages itself out, forks and
protects at random. Most were on 233727e; six runs of the model on the mended code were right.

No pager stalled for good. Two runs were ended after 150 s while the host starved the guest; their logs show each stall passing. So the failure is still not explained.
The hang of [bug 189](bug-189-locked-growth-beside-a-fork.md) or 210 would look like it, but would not block the kernel's threads. Two runs read zeros, which led to [bug 230](bug-230-shrinking-move-spoils-its-neighbours.md).
That needs none of those features.

## Two hazards that timed out on crowded cores

`child_makes_one_large_read_at_once` was [bug 199](bug-199-child-read-thrashes.md).

`others_discard_while_many_threads_fault_with_a_signal_pending` did not fail in some 70 runs on four crowded cores, but took from 1 to 29 s. Its 200 sleepers spin in their faults whenever the
pager stops the process, and are confined to one processor so that events can be read. Any other thread that is on that processor then waits for 200
time slices, and on a crowded machine the kernel does not move it. We saw one of the pager's threads runnable there at each look for 20 s. A discarding thread that is
caught so keeps the layout changing, and so the others spinning. That would explain a timeout; no failure's output was kept. Giving the confined threads `SCHED_IDLE` halved the time in six runs,
but in six more one took 136 s, so we did not keep that.

## A wrong answer from the baseline

On a virtual machine whose host was crowded, the [baseline](speed.md) (038b54a) gave `WRONG OUTPUT` for
`matmul` in one run of three. The output was not kept; now the benchmark prints both, and saves them. That verdict
needs exit status 0, so it was no crash, and the other two runs matched the cached reference. Without Spillway,
20 runs with stalled threads agreed to the last bit.

It came back at once. We ran up to 20 jobs at a time on 16 cores of Linux 7.3, with seed 2267, each with a cluster of its own on
tmpfs. Meanwhile cgroup v1's freezer stopped single threads of job, pager and donors at random, for 1 ms to 1 s.
About half of the small runs were 50% over, and compared their matrix with a fresh one at the end; the rest were 20% over.

| wrong outputs | `matmul` at 15% of its size | at full size |
|---|---|---|
| the baseline | **20 of 52** | **5 of 6** |
| the baseline, with no thread stopped | **4 of 42** | |
| the baseline, with only the mend below | 0 of 46 | 0 of 6 |
| 32cc2bb | 0 of 222 | 0 of 26 |
| 32cc2bb, with only that mend undone | **13 of 85**, and one `SIGSEGV` | |

The cause is [one that we knew](getting-into-a-process.md): the baseline asked which pages were *present* in
staging, and one that the kernel is migrating is not, so it was thrown away. Commit 933f90f mended that. Of 22 wrong
runs that checked their matrix, 21 had 1 to 21 whole pages of zeros in it, and no other damage. Nobody asked for compaction:
`kcompactd` did it by itself. In the 40 runs of broken code during which `pgmigrate_success` stood still, nothing went
wrong. A processor that is descheduled in mid-migration would widen the gap. The first failure left no record, so this is
a cause that gives the same symptom at will, not proof that it was that one.

Reading the baseline for other ways gave one more: it took a failed look at staging for an empty one. Since 933f90f
the pager looks again. Its races of `fork` and `mremap` need calls that `matmul`'s threads do not race.

Under the same treatment 32cc2bb was also right in 438 runs of `columns`, `fft`, `backprop`, `sort`, `jvm`, `go`, `node`
and `ledger`, at 15% of their size and 30 to 100% over. Pages migrated during 365 of its 686 runs in all. It was right too in five small runs on Linux 6.12
under qemu, with constant compaction and the guest's processors stopped at random. One more run never began:
setting the cgroup's limit failed with `EINTR`, presumably since we froze that thread, and `spillway run` said so and gave up. Now it tries again; no test forces that.

**The test that guarded this can miss it.** With the mend undone, `test_pages_survive_the_kernel_compacting_memory`
failed four times of four on idle cores, but passed its one run on crowded ones. So there is now also
`MemoryView.SeesPagesWhileTheyMigrate`, which scans a huge page while the kernel splits it. Without the mend it failed 20 times of 20,
on 1 to 16 crowded cores.

## A socket's stream out of step

The soak met this twice, in a hazard that did not check what `recv` returned. Either that call had
come back short, or the pager, which completes the transfers
that its stops cut short, had skipped or repeated bytes.

To tell which, four pairs of threads sent streams whose every byte depends on its offset, through
sockets so small that nearly every call blocks half done, while a fifth provoked 400 stops a second.
In half the runs the pager was also paused at random.

| 8 runs of each | calls | bytes out of step | short counts |
|---|---|---|---|
| no signals | 181,000 | none | 3 |
| an ignored signal after each `recv` | 162,000 | none | 463 |

So the pager keeps a stream in step, and a short `recv` does happen, so we put it down to that. The kernel drops an
ignored signal unless the process's first thread is traced, and then may wake any thread with it,
also one that we have let go. docs/limits.md lists it. We did not find the
cause of the other three.

## What the hunt found instead

Reading that code again showed a worse bug. To restart a call, the kernel puts its number back in
`rax` and steps back two bytes, and it can stop for a tracer once more before it returns to the
program. We took that for a `write` that had sent 1 byte, or a `recv` that had got 45, stepped back
two bytes *more* to complete it, and so ran the tail of the instruction before. The program died of
`SIGSEGV`, and without a word, since the kernel does not log the faults of a traced thread.

With 32 blocked threads and stops back to back (`calls_stopped_twice_over_are_whole`), 10 of 10 runs
died on two cores and 5 of 10 on ten. Now a result that equals the call's number counts only if the
next instruction is not a `syscall`, and 20 of 20 pass.

The same test showed that `mremap` with no rest at all can keep the thread that reads events so busy
that it never lets go of the space's lock. That is open.

## A container that fell silent

In one run of `test_pagers_outlive_the_agent`, a container that had been idle for most of a second
answered `check` with nothing. What the record rules out:

| | because |
|---|---|
| a wrong byte that the program saw | It would have said so on stderr. |
| the OOM killer, or a `SIGSEGV` while it was not held | The kernel's log has neither for that second. |
| the death of its pager | The guardian would have said so. |
| a death while it was idle | runc still took the command, and the pager had not logged the end. |

That leaves a `SIGKILL` from outside, a `read` of its input that failed, a fault during a hold, and
the helper killing its process because it could not hear the pager. The bug above is a fault during a
hold, but needs a blocked `write`, and this program's never block. The harness could then still kill a
stranger that had been given a dead agent's id, and on that machine ids came round every ten seconds
or so. We cannot show that it was that. It did not come back in 840 runs of the test, nor in 2,304 such
checks of idle containers, eight at a time on four cores that others were using too. Next time the
harness says how the process ended and what its cgroup has counted, and the puppet tells a failed `read`
from the end of its input. Two later soaks, of 1,806 runs in all on three crowded cores, had no failure of any kind.

## `bad_alloc` in a flood

Once, a flood whose pager was starved of processor time died of `std::bad_alloc`. That is the
[lost race](holding-the-limit.md#how-often-the-race-is-lost) in another guise: at the limit, cgroup v1 refuses
the `mmap` with which `malloc` makes a new thread's arena. To show it, we stopped the pager for 0.2 s within the
first 20 ms of `flood_by_stores` and `flood_by_populate` at 48 MiB. In about a fifth of the runs the program died so.
We then preloaded a `new_handler` that notes `errno`, waits for the pager and lets `new` try again. Of 166 runs, 25 called
it, all with `ENOMEM`, and none threw; in 14 more the program's own `mmap` was refused. So no heap was damaged. It is
a limit of cgroup v1, and is not mended.

## `top` ignoring a resize

This failed only while we profiled the tests. `perf record` leaves `SIGWINCH` blocked in what it starts.

## A load process that died in a two-minute pause

Twice, the process that `test_a_borrower_silent_for_two_minutes[paused]` stops was dead when it should
have resumed, with no word in its log or the kernel's. Its twin that is only cut off never died. 48 more
runs at a load of 70 to 130 all passed, and we suspected a stray `kill`, since ids came round every ten
seconds. That was wrong: it would have hit the many processes that run far more often than the one that is stopped.

Next we paused several hundred such processes at once, from a script in the background, and printed how
each ended. 579 were killed by `SIGHUP`, with both of the symptoms seen before (a broken pipe, or an order
taken and never answered). They were the ones that were stopped **when the shell that had started the script
exited**. That orphans the process group, and POSIX has the kernel hang up on an orphaned group that has a
stopped member. We had thought of this and dismissed it, because pytest is in that group too, and lived.
But three children that record their signals showed what our Linux 7.3 does:

| child | when the shell exits, it gets |
|---|---|
| stopped | `SIGHUP` and `SIGCONT`, both `SI_KERNEL` |
| running | only `SIGCONT` |
| stopped, in a session of its own | nothing |

So the harness now gives everything that it may pause a session of its own, as agents and pagers had
already. `test_what_is_paused_outlives_the_shell` fails every time without that. The two original deaths
left no exit status, so this is a cause that gives the same symptoms at will, not a record of theirs. It
does not explain the silent container, which was not stopped.

On the way we read every `kill` in the tree. Nearly all name an unreaped child, a pidfd, or an id
that was read from a lock or a cgroup just before. Two did not, and are mended: `spillway run` passed a signal on to
a list of left-over processes that could be 200 ms old, and the harness could kill a dead Serf agent's id.

## A guest that trapped on a breakpoint which was no longer there

Once, a guest under qemu panicked with `Oops: int3` in the middle of a test. The kernel patches its own
code by way of a breakpoint, and qemu's threads now and then run a stale translation of it. We knew that
from booting, when most patching is done, and the harness boots again if the test has not begun.

Our first answer was to boot again later too. We took that back, since it gives a crashed test a second chance.
The emulated processor had no `RDRAND`, so the kernel seeded its generator, and patched the code that asks whether
it has, only during the test. Now it has `RDRAND`. That removes the likely trigger, but not qemu's fault.

## Two pagers with one pid

A test of core dumps failed once with "cannot create the cgroup `spillway-1`: File exists". Its twin was running at the same time,
and each pager was the first process of its own PID namespace. That was the system's fault: `run` named its cgroup by the pid alone, and so
did the nursery of a bare fork, which two pagers could then have shared. Both names now include the namespace. A new test failed before.

## A core limit that was not put back

`test_run_attach_and_kill` failed once under qemu, on a675ecb: a program that a paged process had started did not get its own
`RLIMIT_CORE` back, though the limit had been raised so that it would not be adopted. The same code had just passed, and did in eight
more runs made to catch it.

One way to get just that has been found and mended. A forked child is adopted however much room there is, since it has
inherited a userfaultfd. If it called `exec` between that decision and its stop, the new program was adopted in its place, and so
stayed banned. Under emulation an `exec` takes long enough for that. Adoption now looks again once the process has stopped.
A new test in `test_attach.py` forces the timing, and failed before. The old failure printed too little to prove that it was this one.

## Agents that fell silent under ThreadSanitizer

A test of the block device failed because two agents answered nothing for 20 s, and four more runs took 36 to 256 s instead of about 25. It looked like a deadlock among the donor's new
workers. `perf` showed half of all time in the sanitizer's `FindRacyAddress`. The one intended race, between saving a slab and writing to it, was suppressed by name, and the sanitizer
searches a list of every address at which it has met one. That copy is now hidden from it, and there is no file of suppressions any more. Two runs then took 16 and 17 s.

## The random model lost pages

This was [bug 1](bug-01-calloc-returns-old-bytes.md). `test_random_steps_match_the_model[model-8]` ended with `SIGBUS` on b33699f, with seed 856360051. Running `model SEED 144 8 625` under 48 MiB in 8 and then 20 loops at once, on 32
cores that had other work, gave it twice more in five minutes: with that seed, and with 931383340. No byte was wrong.

The log did not say why a page was lost, so four places that give pages up now warn. The third failure came with `cannot tell whether 0x2000052fe000-0x200005300000 was unmapped`, from
`RaceEvidence::really_unmapped`: an unmapping was reported, its range was registered again when the pager looked, and no stopped thread showed the call. How it came to that is not known.

It may be new. In 28 loops at once on 32 cores, taken in turn, dbff8e0 failed none of 230 runs, and d0d166c two of 254, with those two seeds and that warning. That is too few to be sure. Between those
commits, shared memory changed how the userfaultfd is read and asked, and first touches began to be filled further ahead.

In the same run, `test_no_page_leaves_after_a_slow_page_out_if_the_limit_rose_meanwhile` saw 16 more pages leave, and it did so again in the next. It passed 64 runs by itself, 16 at a time.
A reclaim could still evict after waiting for a slow page-out, in its second batch or behind the lock for thorough reclaim. Both now look at the budget first. That this was the cause is not proved.

## Six guests that ran out of time

With a load of 110 to 180 on 32 cores, five guests had not finished after 240 s, and one scene not after its 60. All were still making progress.

The pager had not become slower. Side by side on the same six cores, four hazards and two checks took 217 s of processor time on 7fd321d and 219 s on b1196ef.

The guests were starved. With `kernel.sched_autogroup_enabled` the kernel shares cores out by session. Every agent and pager that a test starts has its own, while all eight guests shared one.
Each guest now has its own too. Beside four busy sessions, three guests booted in 14 s that way and in 19 to 26 s before; the machine's other load was not steady. Starved enough, they still run out of time.

One of the six was marked for `make test-long`, and ran in `make test` by mistake.
