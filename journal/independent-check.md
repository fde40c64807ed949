# An independent check of the promises

The other tests were written with the code, so they share its blind spots. This check started from
the documents alone and uses only the command line, NBD and the kernel's own counts.

    make audit                                    # 40 trials, about an hour
    make audit OPTIONS="--trials 8 --parallel 4"  # about 8 minutes on 16 cores

What follows is in order of time. [The last section](#on-a-quiet-machine) says how things stand.

## What is promised

| | promise | held against the record as |
|---|---|---|
| P1 | An acknowledged page-out reads back, within the [fault model](../docs/fault-model.md). | No read fails, no program gets SIGBUS, and no status shows lost bytes. Beyond the model, only what lived through such a fault may fail. |
| P2 | A read gives the latest acknowledged write, or fails visibly. | Every page of every read is a value that its history allows. No program reads a wrong word or prints a wrong result. In the end `lost_bytes` is exactly what fails to read, and writing mends it. Also beyond the model. |
| P3 | A reclaim has the memory back in 2 s. | The command's wall time, and the agent's resident memory afterwards. |
| P4 | With no remote room, no page-out is dropped. | No write or trim fails, also while every donor has reclaimed everything. |
| P5 | A dead container's slabs are free in 30 s. | After a power cut, by the donors' status; after exits and crashes, by their resident memory. |
| P6 | A fault costs time only. | Every request is answered, every program ends well within 180 s, nothing crashes, and protection is whole 30 s after each episode. |

The documents also promise that trimmed and unwritten pages read as zeros, that all clients of a device
see the same data, that borrowers run on through their agent's restart, and that parked slabs stay
readable; that a drain ends and never lowers protection; that a secret can be rotated under load, and a
host that misses a pass only waits; and that neither writing behind nor making way for a fair share
loses a page; and that a reclaim on a slow or hung disk keeps its deadline, costs no more than the loss
of that donor, and never yields a stale page. The trials check those too. The pager's tests promise that a program cannot tell that it
is paged, which is what the review below attacks.

Not checked here: the 100 ms bound on a stalled read, lying donors, disks that are full or give errors, quotas,
whether shares come out fair, `attach`, writes to part of a page, and anything at fleet scale. Nor are
a killed pager, streams and signals, the helper's privileges, the volume's long deadlines, clock drift,
secrecy from donors, placement in distinct racks, or two losses in different racks. Other tests cover them.
All donors here share a `disk_board`, which a fleet's do not, and the programs run on the host's cgroup version only.

## The method

A trial (`tests/audit`) starts 17 agents in 8 racks, in a network namespace of its own. Four devices
(2, 2 and 3 copies, and 4+2) each get 24 overlapping requests at a time on three connections, skewed
so that a few pages are fought over. Four containers run self-checking programs at up to 3x their
limit: scans, strides and random visits, a model that forks and remaps, and races with the evictor and
with a churning mapping. A fifth runs nine real programs in turn, at 1.2 or 2 times their limit. Three more walk
arrays of pointers (one of them `sort` and `strings` at 2x) and make bare forks. Half
the trials have slabs of 2 MiB, and half the default. A seed orders seventeen episodes, which kill, restart, pause, cut off (nftables,
one way or both), reclaim, drain, rotate the secret, squeeze the pool and throttle disks (to 1 MiB/s,
or to 4 KiB/s for a hang). Most aim at the rack that holds the most. Even seeds add three that go
beyond the model, and run only the first two programs and the small pointer walk.

The clients judge nothing. They note when each request was sent and answered, and which write each
page came from. The checker then replays every page as a register: a value is stale once a later
write has been acknowledged, or has been seen by any read.

**It can fail.** Four of the patches in `sim/planted` are linked into programs of their own, so the
shipped one has no switches. `make test-planted` demands that each is caught:

| planted bug | episode | first trial showed |
|---|---|---|
| early acknowledgement | only one rack is in reach, then it dies | P1: 431 failed reads |
| stale copy served | repairs under overwrites | P2: 101 stale pages |
| last copy dropped | all reclaim just after a power cut | P1: 2,934 failed reads |
| lease never freed | a borrower's host loses power | P5: never freed |

## What the campaigns found

56 trials ran on five successive versions, on 32 cores that other work kept at a load of 30 to 110:
672 episodes, 11.6 million requests, 67 million pages checked, 400 programs and 4,618 reclaims.

**No NBD read was ever wrong, no write failed, and no NBD read failed within the model.** The longest
reclaim took 1.64 s, the longest recovery 15 s, and the longest wait for freed slabs 20 s. Five
trials broke a promise, all in a paged program:

| | what happened | now |
|---|---|---|
| P2 | A child that was forked just after `MREMAP_DONTUNMAP` read stale bytes. | Fixed. |
| P6 | A child stayed stopped for ever after its job was paused and resumed. The kernel hands a fork in progress the SIGSTOP but not the SIGCONT, and a fork waits for the pager, which had stopped too. | Fixed. |
| P6 | Twice, the pager killed a healthy container as "full of what cannot be paged": 4 s after its host was cut off, and 2 s after all donors reclaimed. | Three holes found by reading are closed. I could not reproduce it at will, so that they were the cause is likely, not shown. |
| P6 | One program died of a SIGSEGV that the kernel forced, seconds after short pauses. My guess is a signal frame that cgroup v1 had no memory for. | **Open.** Seen once, not reproduced. |
| P1 | All 16 donors reclaimed at once while other work saturated their one disk. One dropped a 2 MiB last copy at its deadline and logged it; the program got SIGBUS. | As designed: P3 wins. The checker still counts it. |

One further trial was lost to a bug in the audit, which asked a host to reclaim as it was pausing it.
After these fixes, eight more trials (seeds 9 to 16) kept every promise.

## What reading the pager found

Each was a guess from the code and the kernel's behaviour, then shown by a program of a few lines
that passes on the bare kernel. [docs/limits.md](../docs/limits.md) tells users of those still open.

| the program | saw | now |
|---|---|---|
| writes and reads while the kernel compacts memory | **zeros**, in 3 of 3 guests within 100,000 migrations: a staged page that is migrating is not "present" | fixed |
| forks while another thread moves cold pages | **zeros**, in 222 of 731 children | fixed |
| attaches System V memory over cold pages, then maps the range again | **stale bytes** in a fresh mapping | fixed |
| waits in `epoll_wait` while holds keep coming | a 300 ms timeout that never came | fixed |
| blocks in `writev` during a hold | a short count | fixed |
| enters a mount namespace | `EINVAL` | fixed |
| installs and removes guard regions (`MADV_GUARD_INSTALL`, Linux 6.13) over cold pages | **stale bytes**, not zeros: the kernel sends no event | now refused, except in [one case](../docs/limits.md) under `attach` |
| lets a thread die holding a robust mutex on a cold page | the mutex stays locked for ever | fixed, but for one gap |
| maps over part of a paged mapping, then `mremap`s the whole | `EFAULT`: the parts never merge again | open |
| grows its heap in 3,000 steps near the limit | 190 to 900 mappings, not one | open |
| has a seccomp filter that kills on `ioctl` | SIGSYS, from the helper's calls | open, now logged |
| asks for `SECCOMP_FILTER_FLAG_TSYNC` or `unshare(CLONE_NEWUSER)` | a refusal, because of the helper thread | open |
| reads cold pages through `/proc/self/mem` | an error | open |

My first test for the compaction bug passed on the broken code, three times of three: it met too
few migrations. The one that is kept needs minutes, so it runs only in CI, or with `SPILLWAY_TEST_EXHAUSTIVE=1`.

## Tests that were changed

| change | as strict? |
|---|---|
| A reader's failed fetch must leave only the missed pages untouched. | Yes: that is the contract, and the last fetch is still compared whole. |
| The simulator allows 60 s, not 30, to leave local disk once a donor has lied. | Looser in those runs alone, by exactly the 30 s for which a liar is shunned. P4 sets no deadline. |
| Workloads run at 2x only together with a fault, unless exhaustive. | Nearly: the outputs are still compared at 2x, but not in calm. |
| The guardian is looked for among the first thread's children only. | Not quite: finding none would have passed. That now fails. |
| The herd test runs by itself. | Yes: same assertions and load. It no longer shows what a starved machine does. |
| A guest that panics in qemu before its `init` runs is booted again. | Yes: nothing of Spillway has run by then, and three failures still fail. |
| The sanitizer stages take the paged programs from the plain build. | Yes: they were never built with sanitizers. |
| `many_small_processes` has its children die with it; the oldest kernel is 6.11, not 6.8. | Yes: sizes and checks are unchanged. |

## The repeat

After the last fixes, another reviewer ran `make audit OPTIONS="--seed 1801 --trials 8 --parallel 4"`
once, on commit 336fbc5. All eight trials kept every promise: 104 episodes, 7.6 million pages checked
and none wrong, 45 programs, and 777 reclaims of at most 0.55 s. Reads and programs failed only after
faults beyond the model, and visibly.

The campaigns are not proof. All 64 earlier trials missed a bug that gave a forked child zeros about
once in a hundred runs of one workload; the ordinary tests stumbled on it. It is
[fixed](getting-into-a-process.md), but has no test of its own, since it takes a planted pause to show.

One hazard was itself wrong. To provoke stops it moved a mapping back onto a hole that the kernel had
since reused, and it crashed 139 of 1,486 runs with no pager at all. It now moves between two remote
addresses, and a reviewer found it as strict. Mended, it showed two real faults, each a short `writev`:
a list of buffers that had gone cold, and an interrupt left over from an earlier hold. Both fixes came
after the repeat above; they touch no page.

## After writing behind, drains and fair shares

A third reviewer found the audit itself no weaker than before, and ran it as it was on a3faaa4: seeds
7301 to 7308 kept every promise. But it no longer covered all that was promised. It never drained,
rotated a secret or filled a donor, its programs had no strides, and a local cluster's floor of 2 GiB
meant that no write ever waited for a disk. With those added, one of seeds 7501 to 7508 broke a
promise, and so did a short trial on two cores:

| what happened | why | now |
|---|---|---|
| Seed 7502: a drain never ended, after faults beyond the model. | A 4+2 stripe with three members gone got no repair at all. Its survivors' slabs were never released, and the pages that could still be read from them were never moved, so stopping the host would have lost those too. | Fixed: they are repaired, and the slabs go back. A unit test fails without that. |
| On two busy cores, with four programs, a repair of 48 MiB took 40 s. | A repair that yields to faults kept 32 pages in flight however late it was, and each move waited for several time slices. | Fixed: after 12 s it stops yielding. A unit test fails without that. The same trial then took 17 s, though on a quieter machine. |

The fault tests that had been changed since were read again:

| change | as strict? |
|---|---|
| A planted bug may break another promise in earlier seeds. | Yes: its own must still be named within the same 3,000, and a crash fails. |
| The storm in which both holders reclaim sets `unsaved_floor` to 0. | Yes: that is what it had before there was a floor. |
| The simulator excuses no loss on a full disk, and has slow disks. | Stricter. |
| A quiet slab must be saved after 30 s more, not 10. | Looser by just the change in the documented quiet time, on which no promise rests. |
| Across machines, a recovery counts from the last fault on the volume's host *or donors*, a slow link included. | Looser than its draft, which was wrong, and stricter than the audit, which counts from the end of all faults. |
| The churning hazard says NOT TESTED on a machine too slow to churn. | Nearly: it still checks every byte, but a pager that itself made churning that slow would pass. |
| Two hazards that race forks with `mremap` accept SIGBUS in the child. | New, and for the racing mapping only, as [documented](../docs/limits.md). |
| The soak does not stop seven hazards that depend on time or signals. | New. They still meet paused pagers and killed donors. |
| The test of status and metrics waits for lent memory to stand still. | Yes: the figures must still be equal, and a mismatch is not retried. |
| A guest in qemu boots on one processor and then starts the others. | Yes: the tests run on all of them, unchanged. |
| A rolling restart runs one real program, not two. | A lighter load, to save time; each check is unchanged. |
| The test of memory pressure halved its sizes. | **No:** the donor had to give up only an eighth, after which the file did not fit. It must give up half again, and does. |

After the last fixes, `make audit OPTIONS="--seed 9101 --trials 8 --parallel 4"` ran once, on commit
d6eeead. **All eight trials kept every promise:** 128 episodes, 3.5 million requests, 19.0 million pages
checked and none wrong, 279 programs, and 782 reclaims of at most 0.74 s. The longest recovery took
9.4 s and the longest release 15.4 s. Donors ousted 135 slabs and held up 200 writes for their disks, so
that last path is only lightly tried. 95,263 reads and 15 programs failed, all visibly and only
after faults beyond the model. Nothing counts how often the pager sampled, followed a stride or used a hint.

## After bad disks and sending in place

A fourth reviewer added three episodes on slow and hung disks, and ran seeds 11301 to 11308 on 147d855,
on 16 cores that other work kept at a load of 85 to 170. No read was wrong and no reclaim took over
1.82 s, but **five of the eight trials broke a promise:**

| what happened | why | now |
|---|---|---|
| Seed 11301, P1: a program got SIGBUS after all donors reclaimed from borrowers that were cut off. No disk had been harmed. | A local cluster's `unsaved_floor` of 2 GiB let 16 donors hold more than their one busy disk could park. That was safe only while a reclaim could be late. | Fixed: there is no floor unless one is set. |
| All four even seeds, P6: after pages were lost in torn slabs, the repair never ended. | Only stripes with members *gone* counted as lost. These pages were shown as merely degraded, were read again for ever, and kept their slabs on the donors' disks. | Fixed: they count as lost, and the slabs go back. A unit test covers it. |
| Seed 11302: a drain took over 30 s, and in 11301 24 s. | A drain gave up each write that took over 30 ms, although it then succeeded, and so never learned to be more patient. In simulation it never ended. Nor did it hurry when overdue, as a repair does. | Fixed. A unit test fails without either half. |

Reading found no way for sending in place to damage a page. A batch's buffer is reused only once every
page of it is acknowledged by all members of some stripe; a write that is still on its way then goes to
rows that nothing will refer to; coded stripes are sent by copy; and a reply that changes on its way fails
its seal. Nor did it find a new way to a wrong byte in the pager. One way to a *lost* page needs neither
a fault nor an unusual program, and is [documented](bug-25-sigbus-after-a-failed-call-or-a-fork.md):
a fork straight after a burst of `MADV_DONTNEED`, while the pager stalls. A program of only `calloc`,
`realloc`, `free`, `malloc_trim` and `fork` met it within 25 forks, twice out of twice on one thread, when
`libslow_reading.so` held the pager up for 3 ms after each discard. Without that it passed 1,968 forks on
one and four threads, while its pager was stopped at random 12,000 times. It was fixed afterwards, in a172be4.

| changed test | as strict? |
|---|---|
| Two unit tests that demanded a late reclaim now demand 2 s. | Not quite: no test was left in which overtime saves the pages on a disk that has *just turned* slow. That one is back, with overtime set. |
| After a donor has lied, the simulator compared accounts 30 s later. | **No:** a leak of 40 s would have passed. They must again agree at the old time, give or take 50 ms for a message in flight, and also 30 s later. |
| The simulator treats a reclaim on a hung disk like one on a disk that refuses writes. | Yes: a new fault, excused as the fault model says, and only for volumes that are beyond their protection. |
| The soak trusted io_uring in every run. | Not quite: the default was no longer soaked. Now only the hazard that needs it does. |
| The soak allows one new hazard to lose pages, and does not stop another. | New, and both as documented. |
| The hazards under qemu are split over three guests; sanitizers and lint have their own targets. | Yes: the same checks, and CI runs them all. |

### The repeat after the last fixes: not clean

No run read a wrong page, and no reclaim took over 1.7 s. But **on a shared disk the audit fails.**
Each trial is a cluster of 17 donors that takes the machine's one disk for its own, and with no floor all
their writes, a repair's too, go at its pace. Every run is listed. The load was 70 to 220, on 32 cores.

| commit | seeds | the disk was shared with | kept every promise | repair over 30 s | lost pages within the model |
|---|---|---|---|---|---|
| 5f529a7 | 12701-8 | three more trials, the soak and other tests | **0 of 8** | 7 | 4 |
| a172be4 | 13501-8 | three more trials and `make test` | **1 of 8** | 7 | 1 |
| da35e25 | 14101-2 | other tests, then the next run | **1 of 2** | 1 | 0 |
| 5b8b0a8 | 15001-8 | three more trials, and at first the last run | **3 of 8** | 5 | 1 |
| da35e25 | 14001-8 | nothing: a control, with `/var/tmp` on tmpfs | 8 of 8 | 0 | 0 |

A last run, of seeds 16001-8 on e675267, had a machine to itself, so that only its four trials at a time shared
the disk. It too kept every promise in only **1 of 8**. The four failures that we looked at were all repairs over 30 s.

The run on 5b8b0a8 had 92 episodes, 11.0 million pages checked, 244 programs and 594 reclaims. The control had
148, 20.4 million, 297 and 948, and its longest recovery took 7.8 s; it cannot throttle a disk. So
these were **open,** until [later](#after-the-work-on-saturated-disks):

- Repair has no priority for a donor's disk, and misses its 30 s when that is saturated. In three trials (12708,
  14102, 15002) it did so after pages were lost in torn slabs, and a gap in counting those is not ruled out.
- When others take the disk just as all donors reclaim, last copies are dropped, visibly. The fault model
  calls that a disk that has just turned slow; the checker still counts it. `cluster up` now sets
  overtime, so as to be late instead. The audit turns that off, so no audit covers that default. Tests that
  time a reclaim are as strict as before; those that only demand no loss after one are a little looser.

The soak ran for 8 minutes on 5f529a7, and 2 of its 387 runs failed. One was a short `read` at the limit under a
paused pager, as documented. The other **read zeros** after a failed `mmap(MAP_FIXED)`: while an event was unread,
the pager took a watched mapping for a new one, and so believed the unmapping. A new hazard showed that in 1
of 6 runs, and in none of 36 once fixed. The [narrower case](bug-25-sigbus-after-a-failed-call-or-a-fork.md) remains.
In 5 more minutes on 5b8b0a8, on tmpfs, 4 of 348 runs failed, none by a wrong byte: three filled their limit
with what was meant to be page cache, and one got `ENOMEM` under a paused pager.

One more changed test is as strict: the `redis` workload now reads on after a short `recv`, and every byte
still goes into its digest.

## After the work on saturated disks

Both open findings were [traced and mended](write-behind.md#on-a-saturated-disk), and `cluster up` sets no overtime any
more. The audit was not changed for that. Those who made the fixes ran it themselves, four trials at a time, on 14 or 16
cores and a disk that other work shared:

| seeds | kept every promise | longest recovery | longest reclaim |
|---|---|---|---|
| 16001-4, which had failed | 4 of 4 | 14.3 s | 1.65 s |
| 17101-8, new | 8 of 8 | 16.7 s | 1.63 s |
| 17201-8, new, beside a second whole audit on the same disk | **4 of 8** | 18.9 s | 1.63 s |
| 17301-8, new, on 23b8b0f, after real programs and default slabs were added to the audit | **4 of 8** | 26.1 s | 1.67 s |

In each of those eight failures, paged programs took longer than the audit's 180 s; nothing else was broken.
In the last run that was one program in every trial within the model, and they ended rightly after 184 to 220 s. They
[go at the disk's pace](write-behind.md#on-a-saturated-disk), and repairs now go before them.

## With real programs and default slabs

A fifth reviewer found the audit no weaker than before, but with gaps. It had never run a real program or
the default slab size. It never asked whether `lost_bytes` was true, though a figure that is too high would hide an
unfinished repair. And after one fault beyond the model, it excused every later loss. Those are closed. A build that
doubles `lost_bytes` is caught, and so are the four planted bugs, on c9403e8 too.
A late program now runs on, to show whether it ends rightly; it still fails the trial.

Every whole run is listed, each on 16 of 32 cores and one disk. **None read a wrong page, or lost one within the model.**
No reclaim took over 1.64 s, and no release over 21 s.

| commit | seeds | at a time | load | kept every promise | longest program | longest recovery |
|---|---|---|---|---|---|---|
| 41c9660, the audit as it was | 23401-8 | 4, beside another audit | 115-225 | **4 of 8** | **9 over 180 s** | 22.5 s |
| 69ebf2f | 24601-4 | 4, beside other tests | 85-130 | **2 of 4** | **3 over 180 s** | 21.3 s |
| b2c00d9 | 28701-8 | 4 | 50-90 | **6 of 8** | 174 s | **2 over 30 s** |
| b2c00d9 | 29801-4 | 2 | 40-50 | 4 of 4 | 100 s | 8.7 s |
| c9403e8 | 31901-8 | 4 | 65-80 | 8 of 8 | 163 s | 26.2 s |
| c9403e8 | 28701-4 again | 4 | | 4 of 4 | 166 s | 11.5 s |

The run of 31901-8 is the repeat after the last fix: 148 episodes, 1.6 million requests, 8.4 million pages
checked, 133 programs and 937 reclaims.

| what happened | why | now |
|---|---|---|
| Seeds 28702 and 28703, P6: a 4+2 device was degraded for about 40 s after all donors had reclaimed. | While no donor had room it opened a stripe on local disk. With default slabs that had room for long, so the repair went on into it, page by scattered page, and asked no donor. | Fixed in c9403e8: it asks again. A unit test covers it. |
| Programs took over 180 s. They were slow, not hung. | One cluster's load alone saturates the disk. With no faults at all, its donors took in about 1.4 GB/s; four clusters took in 0.7 together, since a rewritten page is then saved every time. Putting repairs first seems to cost a quarter more (one run each). | **Not cured.** It has not recurred with the disk to the audit alone, but the margins are thin: 166 s of 180, and 26 s of 30. Expect failures on a slower or busier disk. |

| changed test | as strict? |
|---|---|
| `cluster up` sets no overtime. | Stricter, for every test that reclaims. |
| Planted bugs moved from `make test` to `make test-planted`. | In CI, yes. `make test` alone no longer shows that the checkers can fail. |
| What the harness pauses has a session of its own, and agents and Serf share one class. A dead load's broken pipe is passed over. | Yes: the same signals and waits, and that load's silence still fails. |
| Guests in qemu are scheduled apart, and their hazards regrouped; a program's cases share a worker. | Yes: none was dropped. |
| `futex_on_cold_pages` applies its pressure up to 20 times, until a futex is out. | Yes: that is its precondition, which is still demanded, and the checks are unchanged. |
| `fork_straight_after_many_discards` has 80 idle threads, not one; the stalling pager stalls in more places. | Stricter. |
| `discard_overtakes_fork` takes one more fault first. | The same checks, now also under a second deceit. But it always starts from a layout at rest, and the other start is no longer tried. |
| Two new hazards accept SIGBUS, also in the soak. | New, and as [documented](../docs/limits.md). They end at the first lost page, so they check none after it. |
| The test of strangers waits for spare slabs to go back. | Yes: the comparison is still exact. |

## With pointer walks and bare forks

A sixth reviewer found that these ran only if asked for, and never beyond the model. Now they always run, which makes
eight programs, not five. Each trial says which of them paged through a fault, and how much was read along pointers.

**Four at a time, the audit fails, on time alone.** No run read a wrong page, or lost one within the model. No reclaim
took over 1.64 s, no recovery over 18 s, and no release over 26 s. Every run is listed. Each had 16 of 32 cores, and
other work kept the load at 130 to 245.

| commit | seeds | at a time | kept every promise | programs over 180 s |
|---|---|---|---|---|
| 4058801, less one change for the linter | 41101-8 | 4 | **5 of 8** | `strings`: 189, 198, 204 s |
| 25b5621 | 41101-8 | 4 | **6 of 8** | `strings`: 181, 197 s |
| 25b5621, a control on tmpfs | 41101-4 | 4 | 4 of 4 | none; longest 145 s |
| 25b5621, a control | 41101-4 | 2 | 4 of 4 | none; longest 116 s |
| 4961d0a | 41101-8 | 4 | **6 of 8** | `strings`: 202, 204 s; `jvm`: 187 s |

The last had 148 episodes, 10.6 million pages checked, 470 programs and 928 reclaims. 113 runs of bare forks and 104 of
pointer walks paged through a fault, and 38 GiB were read along pointers.

| why they were late | now |
|---|---|
| On busy cores nothing was read along a lone thread's pointers, so `strings` took a million faults. | [Fixed](pointer-walks.md#on-busy-cores), with a test. It takes under half as many. |
| It also pages out 3.8 GiB, and four clusters keep the one disk busy all the time, at 900 MiB/s. | **Open.** The limit and the load were left as they were. |

| changed test | as strict? |
|---|---|
| The guest's pipes are opened again after `EINTR`. | Yes: nothing is checked there, and a loop without end meets the guest's deadline. |
| An agent that hangs up gives the remedy, so the audit takes that for a refusal. | Looser by that one message, which a pager gives only before its program starts. |
| A refusal is excused only while that agent is down. | Stricter. |
| Three pairings, the static model and 450 seeds moved to `make test-repeats`. | In CI, yes. `make test` alone no longer has `jvm` or `go` meet a fault. |
| `shmat_over_cold_pages` accepts a refusal. | Yes: that is documented, and every page is checked either way. |
| A core into a pipe is expected only with `--partial-cores`; a bare fork's child may lose no page. | Stricter. |
| `fail_to_map_while_another_thread_moves` checked nothing if its move failed, or after a lost page. | **Mended:** the move must succeed, and each page be right or lost. Without the pager's defence it fails 20 of 20. |
| `pages_behind_an_array_of_pointers` now makes its array before it spills. | The same checks. Before, the pager followed pointers in only 5 of 8 runs; now in 20 of 20. This reviewer made that change and the one above. |

## On a quiet machine

A seventh reviewer repeated the audit after [the last fix](pointer-walks.md#an-array-that-the-pager-has-not-heard-of).
**It still fails, on time alone, in 4 of 16 trials:** half of those that run `strings`. No run read a wrong page, or lost one
within the model. No reclaim took over 1.65 s, no recovery over 14 s, and no release over 20 s. Every run is listed. Each
had four trials at a time, and the machine nearly to itself; the last two had 16 cores, and their own load was 55 to 110.

| commit | seeds | kept every promise | programs over 180 s |
|---|---|---|---|
| 4961d0a, run by the fix's author under `perf record` | 41101-4 | 4 of 4 | none; longest 172 s |
| 062481f | 41101-8 | **7 of 8** | `strings`: 199 s; another trial's longest rounds to 180 |
| 062481f | 42101-8, new | **5 of 8** | `strings`: 183, 187, 195 s |

So these runs show no gain from that fix. The late ones did read 2.6 to 2.7 GiB along pointers, but still took 420,000 to
530,000 faults and paged out 3.7 to 4.2 GiB. That is **open.** The last two runs had 296 episodes, 22 million pages checked,
1,010 programs and 1,870 reclaims.

The record is held against P1 to P6, and against the other promises [above](#what-is-promised). Besides what is listed
there, it does not cover slowdown or the wait for a page, that the memory limit holds, that pages leave local disk again,
core dumps, the OCI hook, Serf and DNS, or upgrades. It reports how much was read along pointers, but demands none. And
each trial gets through only some of the nine real programs.

Reading 25b5621, 4961d0a, 2e604aa and 062481f found no way to a wrong or lost page, a hang or a crash:

- A spare trail has one user at a time, and its pointer to a space is only compared. A stale one can cost read-ahead, no more.
- The walk may now read staging, and so leave a page of zeros there. A departure watches staging before it looks, and moves
  nothing unless it is empty; vetting disregards that page. No test forces this.
- The walk looks at a mapping and then reads it. A program that maps a file there in between can stall a thread of its own
  pager, as it could before.

| changed test | as strict? |
|---|---|
| Three hazards check every page after a lost one, and a move must succeed (010ba2b). | Stricter, though all pages may still be lost. Where the kernel does not put mappings back, one now checks nothing, and only its output says so. Here it does check. |
| Every audit runs all eight programs (4058801). | Stricter. |
| On separate machines, a refusal needs an outage, and three more programs are drawn (9de16b0). | Stricter. But the older programs are drawn less often, and a seed no longer draws what it did. |
| The two tests of pointers share a fixture (4961d0a). | Yes: the same assertions, and one test is new. |
| `pages_behind_an_array_of_pointers` makes its array late again (062481f). | Stricter, and exactly as it first was. Making it early had hidden a real fault, so that change was **not** as strict. The audit runs this hazard, so on 25b5621 and 4961d0a it had the easier one. |

As a control, the fix's author then ran seeds 41101-8 on 062481f with the five programs that earlier audits had
(`--programs puppet walker model hazard real`), four at a time on the same 16 cores. All eight kept every promise, with a longest
program of 155 s and a longest recovery of 8.2 s. So it is the new load that the system is too slow for. One more
[attack on the disk's share of that](slow-disks.md#keeping-slots-does-not-spare-the-disk) gained nothing.

An eighth reviewer ran seeds 41101-8 once more, in the same way, on d227567, which [renames the cgroups](unexplained-failures.md#two-pagers-with-one-pid).
**Five of eight kept every promise:** `strings` took 182, 199 and 250 s, the longest yet. That makes 7 of 24 trials, and it is still **open.**
Of 13.6 million pages none was wrong, and none was lost within the model. No reclaim took over 1.64 s, no recovery over 15 s, and no release
over 16 s. The promises above still match the documents, and that commit's tests are as strict as before. Its new test covers the name of `run`'s cgroup, but not the nursery's.

## The tests that changed since aa5b859

A reviewer who had written none of it read `git diff aa5b859 4948124 -- tests sim`. In the existing fault tests, all else is renamed or
added, and `tests/machines`, `tests/device` and the planted bugs are untouched. The policy's unit tests were rewritten with the policy.

| changed test | as strict? |
|---|---|
| The audit gained a ninth program, a host with local loans, and larger reclaims. | **No:** seeds no longer drew what they had. By default it again does just what it did. Loans need `--programs on_loan`, which has a short test. |
| `test_an_unchanged_page_is_sent_again...` failed once with SIGBUS, and its wait became "all losses are known" (a273617, ad8ebd5). | **No, and the wait was not at fault:** see below. It is back as it was. |
| `test_trace.py` lowers the least that a loop's bound may be by the uses that the trace did not see. | The old one was wrong: the new policy keeps part of a loop resident, which a trace cannot see. One run had 3.3 MiB of that, and a bound of 12.7 for the least 12.8. But the allowance has no cap, so a new test holds a trace with every use to the old limits. |
| `size_test` no longer expects `1.5G` to be refused. | Yes. Fractions are now meant to be taken; it checks their values, and refuses six more malformed sizes. |
| The simulator's donors no longer start with a known disk rate. | Yes. They start as an agent now does, and no draw has moved. |

**The SIGBUS.** An evictor that had waited for a slow page-out went on to take its samples, though the limit had tripled meanwhile.
So about 800 KiB left *after* the test had seen all pages back, and those were rightly lost when it killed every donor. With the donors'
disks throttled to 8 MiB/s and a second's pause before the kills, each wait failed in 3 runs of 4. The evictor now takes no samples while
memory is plentiful, and all 8 runs passed. A new test in `test_limit.py` fails without that. The first failure's log fits this cause but
does not prove it. Unthrottled, and before the fix, the first form of the test failed in 2 of about 190 runs, whose output was lost.

[The fault model](../docs/fault-model.md) matches the code on measured disks, on what zero degraded bytes means, and on stalls. Each of
those fixes has a test, as do the hangs and the smaller faults mended with them. Three are indirect: the 500 threads are provoked with a
signal; no test signals `run` in its first milliseconds, only kills it later; and only `RLIMIT_NPROC` is followed to the last message.

## After the pager was rebuilt

`make audit OPTIONS="--seed 42101 --trials 8 --parallel 4"` on 32 cores and one disk, with aa5b859 straight after it as a control. The authors ran
these, so they are no independent check.

| commit | seeds | kept every promise | programs over 180 s |
|---|---|---|---|
| ae02326 | 42101-8 | **4 of 8** | 42101: `model` 203 s, `puppet` 216. 42103: `puppet` 210, `strings` 215. 42105: `strings` 220. 42107: `puppet` 205, `strings` 213 |
| aa5b859 | 42101-4 | **2 of 4** | 42101: `model` 202 s, `puppet` 205, `strings` 203. 42103: `strings` 204 |

**So it still fails, on time alone,** and where both ran, on the same seeds. Of 7.9 million pages none was wrong, and none was lost within the model. No reclaim took
over 1.62 s, no recovery over 20 s, and no release over 19 s. `strings` pages in 6.6 GiB instead of 10.4, but pages out 3.4 instead of 3.8, and its time is no better.
`puppet` was late on 42103 only with the new code (130 s with the old); one run of each cannot tell whether that is chance.

## Rings and the command line

A reviewer who had written none of it checked the commits that [restrict rings](restricted-rings.md), [cap the pager's CPU](cpu-cap.md) and extend
the command line (7bb2af5 to eb3cf80), on Linux 7.3 with cgroup v1.

| changed test | as strict? |
|---|---|
| `test_a_guard_cannot_go_through_io_uring` became the hazard `guard_through_a_ring`. | Stricter. The old test asked only for `ENOSYS`; this one sends the guard and checks every page. With `IORING_OP_MADVISE` put on the allowed list, or with `--trust-io-uring`, it fails on stale bytes. |
| `test_a_ring_that_cannot_be_restricted_is_not_made` is new. | It keeps the old assertion for the cases that still get `ENOSYS`. With the check for an inherited ring taken out, it fails. |
| `pinned_pages_stay` and the soak no longer pass `--trust-io-uring`. | Yes. The hazard is untouched, and now runs as a user's program would. |
| `ring_writes_and_reads_cold_pages` went from a file to a pipe before it was first committed. | It checks every byte as before, and the test was at fault: see below. No hazard now sends file I/O through a ring. |
| The reviewer gave the vandal of `test_hostile_container.py` `--trust-io-uring`. | It needs `pidfd_getfd`, and would have gone on without its descriptors. It now fails if it is refused them. Nobody else has checked this change. |

**The short writes are not a fault of paging.** A program wrote 72 MiB to a file through a polling ring, 1 MiB at a time, under a limit of 48 MiB.
It went on after a short write, and then read the file back.

| | runs | had a short write | killed | had a wrong byte |
|---|---|---|---|---|
| under `run`, from 72 MiB of memory | 257 | 9 | 0 | 0 |
| the same with `pwrite` | 36 | 0 | 0 | 0 |
| no pager, from 36 MiB, `oom_kill_disable` set as the pager sets it | 36 | 6 | 0 | 0 |
| no pager, from 36 MiB, the OOM killer on | 36 | 0 | 10 | 0 |

So the kernel fails to charge page cache while the rest is being written. It would kill the program; with the killer off, the write ends
early or gives `ENOMEM`. One more run under `run` was ended after 60 s, and left no record. Three later ones that took over 15 s were looked
into: they were paging, two logged a slow page-out, and all ended well.

**Other ways to a wrong byte.**

| way | result |
|---|---|
| A ring is taken with `pidfd_getfd`. | It was open, and [is closed](restricted-rings.md#rings-from-other-processes). |
| A ring is sent through a Unix socket. | The kernel refuses, and a test now says so. |
| Another process clears `IORING_SETUP_R_DISABLED` during the setup. | All 500 setups were refused. |
| The program registers restrictions of its own, or asks for a ring without a descriptor. | `EBUSY` and `EINVAL`. |
| A 32-bit or x32 call sets up the ring. | `ENOSYS`. |
| The pager is killed while a program makes rings in a loop. | The program died with it in 20 runs of 20. |
| A registered buffer is evicted, so that the ring and the program have different pages. | It is not, in private or shared memory. No hazard sent I/O through one; the new one fails if the check for shared pages in use is taken out. |
| A program imitates the pager's own `io_uring_setup`. | By reading, it gets an unrestricted ring, as it could already get a userfaultfd. The limits now say so. |

**As a new user.** Sizes, `--name`, both limits, a missing `--`, the closing line, `reload` and `doctor --cgroup` did what the documents say.
Under `--pager-cpus 0.25`, a pager used 4.9 s in 20.4. Under `attach`, a process that had a ring was named by `doctor` and the log, and was killed
about 15 s after it had filled the limit, with the remedy in the last message. The documents said only that it is not paged, and now say that it is killed.

## Totals and local loans

A reviewer who had written none of it checked 7d7fd8b against [the sizes](../docs/sizes.md), on local clusters, by the cgroups' limits
and by programs that check their own memory. **No page was wrong, or lost within the model, and nothing was killed for a loan.** Reading found no
way to either. **But the 2 s were missed:** in four ways that are now mended, and on a saturated disk, which is open.

| promise | seen |
|---|---|
| The JVM, Node.js, DuckDB and Dask read the total, under `run` and the hook. Past it the status is 137, with a message. | Yes. The kill also comes on a loan. On v2, only with a test program. |
| Each container gets what it asks for, or an equal share. | Of 384 MiB, three got 128 each. A fourth asked for 32, and they kept 117 each. |
| A stopped pager keeps its loan, and no page is lost. | `reclaim` failed after 10 s and named it. Its neighbour was back in 0.6 s, and it was 1.4 s after it ran again. |
| Called pages move on from the disk. Loans show in `status`, the metrics and the report. | Yes, within 11 s. |
| A host without a disk makes no loans. | **No,** if `loan_return_rate` was set: it lent with `disk_limit = 0`, and on a full disk. |
| Loans are kept to the disk's room. | **No:** that was read only by a probe, up to 2 minutes apart. It is now read five times a second. |
| No more is lent than can come back. | **No:** a container with `--disk-limit 0` got a loan. |
| `reclaim` takes 2 s, also after the agent has restarted. | **No:** the pager was never told of the new deadline, and waited for slow donors. Now 0.4 and 0.5 s. |
| The probe finds the disk's speed. | **Not on a small disk,** which it filled, and then took for slow. It now stops at half of the room for loans. |

In the first four of those failures, with the pool full or slow, the loan was still out after 10 s. Each fix has a test that fails on 7d7fd8b.

`make bench-loans`, beside other tests, had 0.8 to 1.9 GiB of one container back in 0.65 to 1.46 s. 25 containers were lent 1.0 to 1.5 GiB, used at most 0.7, and gave it back
in 0.4 s or less. So **2 GiB comes back in time only because a slower disk is lent less.** Forced to lend them 3 GiB (`--return-rate 8G --mib 3072`), it took 5.0 and 5.6 s.
The speed of programs on a loan was not measured again.

**The audit's loan trials,** each run once, two at a time on 7d7fd8b: **two of four kept every promise.** Of 4.7 million pages none was wrong.

| seed | what else used the disk | verdict |
|---|---|---|
| 45 | About 40 processes of other clusters, and this reviewer's ten small ones. It was always busy, at a load of up to 115. | **P3:** loans of 70 and 52 MiB took 2.79 and 2.39 s. Four programs took 218 to 298 s. |
| 46 | The same. | **One program took 223 s.** No reclaim took over 1.62 s. |
| 47, 48 | Shorter tests, on and off. | Kept. No reclaim took over 1.62 s. |

In 45 the probes had found 35 to 81 MiB/s, and the two loans left at 25 and 22. Beside a steady competitor under one throttle, eight calls took at most 1.24 s. So the cause
is probably that the disk's speed changed, for which there is a margin of only 30%. That is **open,** and the documents now say so. The slow programs are [as before](#after-the-pager-was-rebuilt).

| changed test | as strict? |
|---|---|
| The audit's first 40 trials. | Yes. Their limits, programs and draws are those of dbff8e0. The loan trials only follow them, and `on_loan` on even seeds is stricter. |
| The fixture and `cgroup_v2.sh` set `loan_return_rate`. | Yes: it allows 784 and 717 MiB where the old default gave 768, and the guest lends only 64. |
| A unit test expects 1400 MiB, not 1500. | Yes: it is still exact, and the bound is tighter. |
| The audit's short test uses `--loan-trials=1`. | The same seed, program and episode. But **it passed with a pager that ignores calls,** since its program ends within 2 s. A second test, whose program runs on, catches that. |
| The test of a loan under load measures the disk. | **No:** on a busy disk the loan was small, so pages were on the donors before it paused them all, and it hung. It now waits for the whole loan first. On a saturated disk it fails for want of one; with a set rate of 560M it took 4.5 to 9.4 s there. |
| The new test of a slow disk. | **It passed with an agent that lends four times too much.** Its containers now grow into all that is offered, and it fails: 6.4 s. |
| `bench/loans.py` spares the lender, and does not wait until all is resident. | The first is stricter. The second let it pass with no loan in use, which now fails; with `--return-rate` it waits again. At the largest loans donors get no pages, so "donor dies" tests little. |

A gauge that never falls, and a volume that is never hurried, each failed tests as they stood.

## Shared memory

A reviewer who had written none of it read [the paging of shared memory](shared-memory.md) as of 51b998b. **It had a hang, and could give stale bytes.**
Each hazard below is named `cold_shared_pages_...`, and failed before its fix.

| found | now | hazard |
|---|---|---|
| **A hang.** While an event is unread the kernel lifts no write protection, so a writer was woken, faulted again, and was read before the event for ever. 3 runs of 4 hung. | The writer waits like any other fault. | `that_were_only_read_take_writes_while_other_threads_discard` |
| **Stale bytes,** in 2 runs of 3 with a stalling pager. A `MADV_REMOVE` was read in place of a withdrawn fault, and another process had the page back before it was applied. | Every read excludes copies and punches. The page raises `SIGBUS`. | `are_removed_in_place_of_a_fault` |
| **Stale bytes,** in 4 of 4. A `MADV_REMOVE` by a child that the pager had not found yet was ignored. | `SIGBUS` | `are_removed_by_a_child_at_once` |
| **A lost direct read,** and not only within a millisecond as documented: a second mapping could come and go between two evictions. | Such events void the record of protection. | `stay_in_use_after_a_second_mapping_has_gone`, `stay_in_use_after_a_mapping_that_grew_has_gone` |
| The same by extending a mapping in place, which sends no event. | Pages within its reach stay. | `are_none_of_those_that_a_mapping_could_grow_over` |
| A device could pin a page for reading just before the punch. | The memory stays where such a device is present. | In `test_shared_memory.py`, with a stand-in for the device. |

Four more were found by reading, and have no test that fails without the fix. Held mutexes were known only 10 ms late, and not at all
in a child without a helper. Asking whether a shared page is registered took its protection away. Zeros that were claimed for private
memory could land in a shared mapping that had grown over its place. And a process of the container that could not be examined was taken not to map the object.
The sorting of private pages, which moved into `EvictedPages`, does what it did.

**What can still go unnoticed** is in the limits. A pipe after `vmsplice`, and a mutex whose owner dies just as it locks it, fare
no better with private memory. `map_files` and a device that is handed in later take a privileged tool. Drivers that are not on the list remain, since no call keeps a reader from
pinning a page. So does a `MADV_REMOVE` whose range another thread unmaps during the call: the event names only addresses, and by then they mean nothing.

**The lock** on every read was weighed against noticing the race afterwards and killing the container, which would have let a stale byte be read first. PostgreSQL took 37.7 and 35.4 s
before, 38.1 and 38.0 with the kill, and 37.6 with the lock. One more run with the lock took 56.8 s, at a load average near 80 on 32 cores.

| changed test | as strict? |
|---|---|
| `test_shared_memory_beyond_the_limit_is_paged_or_explained` became `..._is_paged` and `test_a_memfd_beyond_the_limit_is_explained`. | Stricter: each accepts one of the two outcomes. The first fails if nothing is registered. |
| Three hazards were rewritten before they were committed, because they had depended on timing. | Their first forms are not in the history, so they could not be compared. The hazards of pages in use, huge pages, mutexes and unpaged processes each failed 3 runs of 3 without its safeguard. The one of mutexes slept through the 10 ms above, and no longer does. Doing so found the hang. |

| run after the fixes | |
|---|---|
| The 40 tests of shared memory, ten times, at load averages of 76 to 90 | All passed. |
| `soak.py --only cold_shared`, which includes the model in several processes: 315 runs, 303 donors killed, 7,443 pauses | No failure in 12.7 million page-ins. |
| `bench/engines/postgres 77 20` under 448 MiB, four times, each with a donor killed and about 200 to 350 pauses of donors and the pager | The right digest, and no lost page. |
| `make bench OPTIONS="postgres --kill-donor"`, on the busy machine | Right outputs. The slowdown was 1.37, and 1.55 with a donor killed. An earlier run, begun at a load average of 77, had 1.73. |
| Under the hook, with and without a user namespace (before the last fix) | 18 of 23 hazards passed. The rest could not set their scene: the profile denies `vmsplice`, and limits `mlockall`. |
| 30 of those tests under ASan and UBSan, and under TSan (likewise) | The first were silent. TSan reported only the inside of GCC 12's `std::atomic<std::shared_ptr>`, which fails 17 of them by the exit status. |

The soak no longer stops the program in the hazard of futexes, as it already did not in the one for private memory. Each stop restarts the waits, which brings their pages
back, and one run before the fixes therefore found none of them out.

## The checkers' own changes to tests

Each was read by somebody who had not written it.

- The vandal in `test_hostile_container.py` runs with `--trust-io-uring`, or it could no longer steal the helper's descriptors. It fails if it cannot, so it attacks as before.
- The loan tests now grow into all that is offered, and wait for the whole loan before the trouble starts. Their deadlines are unchanged. `idle_on_loan` is an addition.
- The robust-mutex hazard lost a sleep, which makes it stricter. The soak no longer stops it, as with `futex_on_cold_pages`, and allows lost pages in the three hazards whose right outcome is `SIGBUS`.
- One filter in `test_attach.py` accepts the level `critical`, at which a kill is now logged. What it asserts is the same.

## The audit's loan trials on separate disks

Seeds 41 to 48 on d0d166c, once each, every trial on an 8-core virtual machine of its own. **Seven kept every promise,** 45 and 46 among them: no reclaim took over 1.63 s, and no program over 126 s.
Seed 41 proves nothing: its one violation was that a program could not be started, for lack of a file on that machine. That does not undo the two failures on a saturated disk.
