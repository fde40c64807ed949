# Checks of the promises

Every run of `make promises`, failed ones too, against [the list](../docs/promises.md). The checker and
the list were written by people who wrote none of Spillway's code. The numbers in brackets are bugs.

## Before the checker was part of the project

Five whole runs on b583d3d, whose seeds were not recorded here, broke these:

| in | promises |
|---|---|
| all five | B1, B2, B3, B5, B6, B7, S3, F1, F2, F3, F9, G2, G4, L2 |
| four | L1 |
| one | S1 and F5, in a storm on busy cores; G1, after a reset and a partition |

## b583d3d, seed 6101

The first 25 scenarios, on four cores that other runs shared, at loads of 22 to 79. The judge caught its
18 planted errors. **34 promises held and 16 were broken.**

| broken | by |
|---|---|
| B1, G2 | `SIGBUS` after a failed `MAP_FIXED`, in a fork beside `MREMAP_DONTUNMAP`, and under a debugger (7, 25) |
| B1, G4 | `SIGBUS` in shared memory after `process_madvise` (9) |
| B1, F1 | `EIO` after a reset and then a partition (10) |
| B2, G4 | Zeros through `map_files` (29) |
| B3 | Two reclaims of a storm took 2.01 and 2.36 s, on busy cores (20) |
| B3, L2 | Loans were late with a stopped pager, and on a disk that had turned slow (58) |
| B5 | Slabs stayed whenever the release message was missed (57) |
| B6 | A reclaim, and then one crash (12) |
| B7 | `/proc/PID/mem`, `mremap` of a mended mapping, a memfd, io_uring under `attach` (59, 62) |
| S3, F2, F3 | Both copies in one rack, at 0 degraded (6) |
| F3 | A paused borrower and a new agent (5), but see below |
| F9 | Reclaims on disks that had just turned slow (21) |
| F11 | The check's own fault: see below |
| L1 | 499 pages left before the loan came (58) |

### Checks that were wrong

Each was replaced by one at least as strict, after that run.

| check | what was wrong | now |
|---|---|---|
| S2 and F8 (bytes on disk), F3 (a new agent) | They read the status's `totals`, which has only counters. The first two could not fail, and the third could not pass. | They add up the host's borrowers. |
| F11 | It asked before the broken disk had been written to. The first failed save did set `disk_unfit`. | A volume writes there first. |
| `lost_bytes` | It was excused for 15 s after a reset, which was bug 10. | It is never excused. `known_gone` demands that reads end once every copy is known to be gone. |
| `beyond`, `figures` | They took a restart for the loss of what a donor had on disk, which was bug 23. | The donor comes back with an empty disk. |
| A call that fails | It counted against B7 alone. | Also against the promise that its program tests. |

## b583d3d, seed 6102

The 19 scenarios that were added for the known bugs' triggers, to see that they can fail. **12 held and 21
were broken;** the rest were not exercised.

| broken | by |
|---|---|
| B2, G14 | Wrong bytes in a child that left the cgroup (3) |
| B2, B7 | Stale bytes in a pipe after `vmsplice` (27) |
| B1, G2 | `SIGBUS` in `realloc` beside discards (7) |
| B1, F1, G1 | A firewall that rejects (10), and a long pause (22) |
| B1, B6, F2 | Bytes altered in flight (19) |
| B1, F1, F5, F9 | Reclaims on a donor that stalls, or whose disk others use (20) |
| B3, F16 | Logs that nobody reads (11) |
| B3, X5 | A lingering socket (17) |
| B3, S1 | A donor with no descriptor to spare (46) |
| B4 | A hung local disk (47) |
| B7 | Locked pages left (2); `pagemap` (28); a hardened service (38); the cache of file names (41); futexes (43); an exit word (50); a fork that must fail (53); a short `recvmsg` and a user namespace (59) |
| S3, F2, F5 | One rack and the local disk full (6) |
| F14 | A limit on the size of files (24) |
| M6 | A rolling restart beside a paused borrower (5) |
| N3 | 64 departed clients (55) |
| L3 | A loan across a restart of the agent (31) |

Not every trigger showed its bug in that run: those of 1, 4, 34, 37, 39, 40, 42, 48 and 61 did not, nor did the zeros
of 2 or the long partition of 10. Most are races. The checker has no trigger for a hostile container (13 to 16, 18, 32, 33, 35, 36), for another kernel or cgroup
version (8, 54), or for 30, 44, 45, 51, 52, 56 and 60. Only their own tests show those.

## b583d3d, seed 6103

`calls` alone, with a lower total. **4 held and 8 were broken** (B2, B7, G1, G2, G4, G7, G13, G14). Beyond the last run,
it showed 39 and 42, and a program with 3,000 shared mappings did not end in 90 s (40). `mlockall_of_cold_pages`
hung by its own fault: it locked more than its limit. Once mended, it read zeros within a second (2).

## 8683b58, seed 6104

Twelve scenarios of volumes and donors, after the fixes of 5, 6, 10 and 12: `losses`, `layouts`, `disturb`, `unknown_racks`,
`full_rack`, `reclaim_then_loss`, `damage_then_reclaim`, `full`, `figures`, `rolling_restart`, `rejected` and `known_gone`. **30 held and none was broken.**
`unknown_racks` now asks for `degraded_bytes` only if some page has no copy on local disk: it had assumed bug 6's placement.

## While the fixes were landing

Parts of the checker, on four shared cores, at loads of 35 to 160. **None of these is a whole run.** The bugs that
are named were still open on that commit.

| commit, seed | scenarios | broken |
|---|---|---|
| bda22fb, 6105 | `freed`, `herd`, `unread_logs`, `loan_and_restart`, the three attacks, and the triggers of 71, 73, 81 and 88 | B5, for a host that never returns (57); F1, F9 (71); F14 (73); F4 (81); B1, F14, F18 (88) |
| b19b75c, 6106 | `smoke`, `double_losses`, `beyond`, `damage`, `maintenance`, `contract`, `device` | B7, G4: shared memory on a host that forks a lot (40). F5: a `churn` program made no progress for 10 s, at load 157; not explained |
| b19b75c, 6106 | `storm`, `spike`, `outage`, `garbled`, `flapping`, `corners`, `loans`, `long_silence` | B1, G2 (25); B2, G4 (29); B1, F1 (22); B7 (59, 62); L1 (58). In the storm, at load 160, B3: reclaims took up to 7 s; and F5: 433 volumes were still degraded after 34 s |
| b19b75c, 6106 | `storm` alone, at load 90 | S1, F1, F5, F9: pages were lost (20). B3: up to 5.1 s |
| b583d3d, 6106 | The same, for comparison, at load 117 | B3, S1: up to 5.0 s |
| f58a5b9, 6107 | `losses`, `device`, `rest_goes_on`, `departed_clients`, `no_threads`, `hung_local_disk`, `resource_limits` | B4 (47); B3, S1 (46); B1, F5, F14 (24) |
| f58a5b9, 6107 | `smoke`, `corners`, `calls`, `crowded`, `paused_pager`, `contract` | B2, B7 (27); B2, G4 (29); B7 (43, 50, 59, 62). G2, B7: moves under a debugger now hang (95). No program got `SIGBUS` |
| 2659e1f, 6108 | `stalls`, `busy_disks`, `slow_disk`, `hung_disk`, `full_copy_on_write_disks`, `herd_on_small_donors`, `resource_limits` | F14, F18 (88) |
| 2659e1f, 6108 | `freed`, `figures`, `beyond`, `known_gone`, `hung_local_disk` | B5, for a host that never returns (57) |
| 2659e1f, 6108 | `disturb`, `full`, `long_silence` | None |

## Searching for more

Scenarios run singly, with seeds 1, 2, 7 and 6108. Those that are named are now part of the checker.

| commit | scenario | result |
|---|---|---|
| b583d3d | `full_copy_on_write_disks` | F1 and F9 broken in 2 runs of 2, and B3 in one (71). On ext4 and XFS they held. |
| b583d3d | `damage_then_reclaim` | F2 and B6 broken in 2 of 2 (72). |
| b583d3d | `no_threads` | F14 broken in 2 of 2 (73). |
| 1bad410 | `rest_goes_on` | F4 broken (81). It held on b583d3d, before reads waited without a deadline. |
| b583d3d, 5d377f4 | `herd_on_small_donors` | B1 and F14 broken in 4 of 4: both donors were OOM-killed (88). |
| 1e9bc7f | An agent in a PID namespace of its own, and a device outside | F5 and M3 broken in 2 of 2 (85). They held on b583d3d. |
| 1e9bc7f | 12 devices die while 160 or 240 peers are silent | B5 held. |
| b19b75c, 2659e1f | `garbled_replies` | F5 broken on both (94). |
| b583d3d, b19b75c, 2659e1f | One holder's large packets are dropped for 30 s | F5 broken in 1 of 2 runs on b19b75c (94), and held once on each of the others. It may matter which holder is read. |
| f58a5b9 | Clients leave with writes stuck, and another writes or trims those pages, for a minute | B2 held. |
| 2659e1f | Two programs move cold memory under a debugger | Both hung (95). |
| 2659e1f | All six donors are killed at once and come back with their disks, again and again for 25 s, under load | No request failed or was wrong. |
| b583d3d | Ten clusters with odd slabs, codes, leases and quotas, under the faults of `disturb` and a loss | All held. |

## After the fixes, by someone who wrote none of them

No limit, load or seed was changed. Loads are the machine's, of 32 cores; these runs had 4 to 17 of them.

### The review's cases, on 0a68ff2

Four at a time, at loads of 92 to 168. **Of 105 cases 96 held, 6 were broken and 3 could not tell.** They have no seed.

| bug | case | why |
|---|---|---|
| 20 | The storm on busy cores | What remains: two reclaims took 2.76 and 2.94 s, of which at most 0.11 s in the agent. No page was lost. |
| 20 | Three could not tell | They need a donor with unsaved bytes, and donors now write through. |
| 30 | A core that was cut short | It lies on tmpfs, and is emptied since the fix of bug 32 (139). |
| 43 | Futex calls on a missing page | What remains. |
| 49 | Buffered reads through a ring | What remains. |
| 59 | `/proc/PID/mem` | What remains. |
| 50 | A dead owner's robust mutex | **Not explained.** Its 100 jobs did not end in 100 s, and it named no locked mutex. |

To tell a hang from load, a copy of the last that times each job ran five times on 1daaa18. It ended each time, in 47 s at a load of 55 to 114
and in 23 to 35 s at about 40. No job took over 2.5 s. So load is likely, but a hang (50, 97) is not ruled out.

### 1daaa18, seed 42201

All 50 scenarios, in three processes, at loads of 35 to 155, judged together. The judge caught its 18 planted errors.
**53 promises held, 6 were broken and 13 were not exercised** (B8, F17, F19, F20, M7 to M10, G15 to G17, X3, X4). No page was lost, and no read wrong.

| broken | by |
|---|---|
| B3, L2 | A loan was not back after 10 s with a stopped pager, and took 5.1 s on a disk that had turned slow (58) |
| B5 | A borrower's host crashed and never returned: its slabs stayed on disks, and in the memory of a donor without one (57, 113) |
| B7 | `FUTEX_WAKE_OP` (43); an exit word (50); `/proc/PID/mem` (59); `mremap` of a mended mapping (59, 78); a memfd, and io_uring under `attach` (62) |
| G11 | **New:** a core on tmpfs had none of its 24,180 pages, though its container had no total (139, from the fix of 32) |
| L1 | 504 pages left although the program fitted its loan (58, whose own file does not mention this) |

The same crash outside the checker, at loads of 94 to 122: twice on a779cf9, no page on tmpfs and all on disk. Once on b583d3d, 3,327 on tmpfs (30) and all on disk.

### The simulator

| commit | seeds | load | result |
|---|---|---|---|
| 0a68ff2 | 2,000 from 4210000 | 100 to 118 | All passed. |
| 1daaa18 | 2,000 from 4220000 | 40 to 48 | All passed. |

### The audit, on a779cf9

`--seed 42101 --trials 8 --parallel 4`, on 17 cores, at loads of 15 to 122. **4 of 9 trials were broken, on time alone,** where 3 had been on b583d3d.
In 42101, 42103, 42105 and 42107, `strings` took 271, 317, 278 and 200 s, of the 180 allowed. That is [the old failure](independent-check.md), which has no number.
No page was wrong, or lost within the model. The longest reclaim took 1.10 s, and the longest recovery 26.2 s.

### 3f66e0c, after 231ef96 changed how cores are finished

At a load of about 17, once each. `contract` alone, with seed 42201: **14 held, G11 among them, and none was broken.** The case of bug 30: held.
Nothing else above was run on this commit.

## 233727e, on a quiet machine

| run | result |
|---|---|
| Seed 42301, all 50 scenarios | **54 held, 5 were broken and 13 were not exercised.** B3, L1 and L2 (58); B5 (57, 113); B7 (43, 50, 59, 62). |
| The review's cases | **99 of 105 held.** One each of 43, 49 and 59 was broken. Three of 20's could not tell, since nothing is unsaved any more. |

## With scenarios for every promise

By someone who wrote none of the code, on four cores that others' builds and a second load shared, at loads of 40 to 180.

### 233727e, seed 52817

The 50 scenarios, in two processes. The judge caught its 18 planted errors. **Six promises were broken.** No page was lost, and no read wrong.

| broken | by |
|---|---|
| B3, L1, L2; B5; B7 | The same as on the quiet machine (58; 57; 43, 50, 59, 62, 78) |
| B3 | A reclaim in `storm` took 2.31 s, of which 0.12 s in the agent (20) |
| F5 | In `storm`, 237 of 500 volumes were degraded after 31 s, and none after 32. In `full` and `double_losses`, programs did not report for 11 to 15 s |

Those three were then run again with that seed, at loads of 102 to 162. `full` and `double_losses` held. `storm` broke B3 (2.51 s, of which 0.09 s in the agent) and F5 (34 s) again.

### 233727e, seed 52818

The first 20 new scenarios, and `contract`. B8, F19, F20, M7 to M10, G15 to G17, X3 and X4 held. They hold only parts of M7, M10, G16 and X4: the list says which.

| broken | by |
|---|---|
| F2, F5, and as the judge counts B1 and B6 | **New:** a page was committed to a donor that had died before the status said 0 degraded, and the next loss took it (149) |
| F5 | **New:** released slabs came back with a restarted donor, whose drain then never ended (150) |
| F4 | **New:** with 4+2, a read that waited for dead donors stopped all other decoding and repair (160) |

### 5690d78, seed 52819

All 70 scenarios of then, in two processes, and `storm` afterwards. The judge caught its 18 planted errors. **Of 72 promises 63 held, 9 were broken, and none was left out.**
No page was lost, and no read wrong. The scenarios of 149 and 150 held.

| broken | by |
|---|---|
| B3, L1, L2; B5; B7 | As before (58; 57; 43, 50, 59, 62) |
| B3, F5 | `storm`: a reclaim took 3.33 s, of which 0.13 s in the agent (20), and 205 volumes were degraded after 30 s. The cores were 95% busy throughout |
| F5 | In `disturb`, `losses` and `double_losses`, programs did not report for 10 to 14 s |
| F4 | Bug 160, which d13c93d then fixed: its first case held there |
| G11 | **Not explained.** The core had 24,188 such pages, 8 *more* than the control. The check counts a page twice if the helper has it too, which may be why |
| X4 | **New, and really B7:** the program that scans its own mappings died of `SIGSEGV` (191). It did so in 8 of 63 paged runs, and in none of 21 unpaged. That check now blames B7 for it, and held in its one run since, on d13c93d |

Two scenarios were added afterwards, and run once with that seed. `slow_link` broke F1: at 400 kbit/s a read never ends (174). `one_small_slab` broke B4 and F5 (175).
A third, `misrouted`, ran once on d13c93d and broke B1, F1 and F5: when calls to two holders reached each other for 4 s, **every page was lost** (192).

**The misses on time look like load.** `storm` missed in all three runs on four cores and held on the quiet machine; in the run that was looked at, the count of repaired pages rose at every status. But its volumes called
healthy donors silent thousands of times, and repaired twice as many pages as they had, so overload feeds itself. A program reports once for its whole last check, and most of the long gaps were that,
with 4,600 to 9,700 pages checked in each. No fault in those programs waited over 7.2 s. One gap of 11 s in `MAP_FIXED` had no page checked, and is not explained.

### A second load and checker

Pipelined and unaligned requests against an exact model, on random clusters with 2 and 3 copies and five codes. Donors were paused, cut off, reclaimed and drained, ran out of disk and descriptors, and came back
with empty, old, foreign, truncated and partly written disks. Over 110 trials of one or two minutes, with more than 1,500 losses, ran on 233727e, 5690d78 and d13c93d, some under AddressSanitizer.
None read a wrong byte, crashed, or lost a page within the model. Two hung (175). Two kept the slabs on a disk that had been copied from another donor, and five did not start for a mistake in their settings.

## After the last fixes, by someone who wrote none of them

At loads of 70 to 560, most of it on four cores, with five scenarios and up to six cases at once. No limit was changed.

### Seed 63901, all 73 scenarios

70 ran on 77debc7. `storm`, `disturb` and `losses` ran on 6cf5c68, on seven cores. The judge caught its 18 planted errors.
**Of 72 promises 67 held, 5 were broken, and none was left out.** No page was lost, and no read wrong.
`misrouted`, `slow_link`, `one_small_slab`, `hostile_container`, `contract` and `storm`, which had failed before, held.

| broken | by |
|---|---|
| B3, L2 | A loan on a disk that had just turned slow took 5.41 s (58) |
| B5 | A host that never returns (57) |
| B7 | A bare futex call (43), an exit word (50), `/proc/PID/mem` (59), a memfd, and a ring under `attach` (62) |
| F5 | In `disturb`, two workers of `uring` did not report for 12 s. **Not explained:** the log has a forked child waiting for room for one page 13 s after it first did, while its parent went on |

`disturb` was then run four times at once with that seed, at a load of 228. It broke F5 in one run of two on 6cf5c68 (13 to 15 s), and in one of two on 233727e (12 s).
None of those logged a wait for room of over 7 s. A program written to starve such a child, with no fault, waited at most 0.31 s, twice on each commit.

### The review's cases

Those of bugs 1 to 26 on 77debc7, the others on f181815. **Of 105 cases 92 held, 6 were broken and 7 could not tell.** The storm of bug 20 shared its four cores with some
of the others, at loads of up to 560. Seven were run once more, on 6cf5c68 and five other cores, and held there.

| bug | first run | afterwards |
|---|---|---|
| 43, 59 | One of each was broken, as on 233727e | |
| 4 | Broken: it did not end in 90 s | Side by side, neither 233727e nor 77debc7 ended in 90 s, and both were making progress. Then held |
| 27 | Broken: it did not end in 100 s | Held |
| 30 | Broken: the core had its full size, but the pager warned that it could not trace the process | Held |
| 20, the storm | Broken, and interrupted by hand after 211 s. Reclaims took up to 4.87 s, 385 volumes were degraded after 30 s, and 11 devices hung up, presumably at the interrupt | On 6cf5c68 broken twice, on time alone (3.58 and 7.09 s). On 233727e it held once and was broken once (4.63 s). The last run of each was side by side. No page was lost |
| 20, three others | Could not tell, as on 233727e | |
| 8 | Could not tell: it calls a function of the harness that has a new argument | Held, with that argument added |
| 32, and two of 34 | Could not tell: out of time | Held |

### The simulator and the soak

| run | result |
|---|---|
| 6cf5c68, 5,000 seeds from 6390000 | **One failed, and is new (242).** With seed 6391786, a 4+2 volume is stuck 10 s after a bout beyond the model has ended. With a wait 100 times as long it gave no verdict in 20 s of real time. The cause was not found |
| 233727e, 4,000 seeds from 6391000 | All passed. The same seed does not make the same run there |
| 6cf5c68, `soak.py --minutes 4 --lanes 3 --seed 63903` | All 65 runs passed, with 58 donors killed and 6.0 million pages in |

### cc4129c, after further changes to the pager

`smoke`, `crowded`, `contract` and `paused_pager`, once each with seed 63904, at loads of 110 to 150. **None broke a promise.** Nothing else above was run on this commit.

## 7fd321d

### Seed 74211, all 73 scenarios

**67 promises held and 5 were broken:** B3 and L2 (58); B5 (57); B7 (43, 50, 59, 62); and G12, once, in `beyond` (243).

### Seed 85301, all 73 scenarios, by someone who wrote none of the code

In two processes, and `storm` afterwards, on four cores that the cases and the runs below shared, at loads of 66 to 470. The words of every promise are those with which it entered the list.
The judge caught its 18 planted errors. **Of 72 promises 67 held, 5 were broken, and none was left out.** No page was lost, and no read wrong.

| broken | by |
|---|---|
| B3, L2 | A loan on a disk that had just turned slow took 5.36 s (58) |
| B5 | A host that never returns (57) |
| B7 | A bare futex call (43), an exit word (50), `/proc/PID/mem` (59), a memfd, and a ring under `attach` (62) |
| F5 | In `storm`, repairs took over 30 s (207). In `disturb` and `losses`, programs did not report for 15 to 20 s. Each such gap was a last check, of 4,700 to 7,400 pages |

### The review's cases

Two at a time, on the same cores. **Of 105 cases 94 held, 8 were broken and 3 could not tell.** The case of bug 8 starts again, and held.

| bug | first run | once more, with those cores nearly free |
|---|---|---|
| 43, 59 | One of each was broken, as before | |
| 20, the storm | Broken on time, at loads of over 300: a reclaim took 8.5 s, of which 0.07 s in the agent, and repairs up to 49 s. No page was lost | |
| 20, three others | Could not tell, as before | |
| 4 | Broken: it did not end in 90 s | Held |
| 50 (two), 51 | Broken: they did not end in 100, 100 and 45 s, beside a storm of 500 devices | Held |
| 30 | Broken: the core had its full size, but the pager warned that it could not trace the process. That is the second time, and **not explained** | Held |

### 27 more scenarios

They have the triggers of bugs 141 to 243, the hook under runc, a replayed call, a rack's repair over narrow links, and a donor with no disk. On 7fd321d:

| seed | result |
|---|---|
| 85302, the first 22 | B7, and G3 for the last: forks at a task limit (180), the last thread's status (178), a short record (170), a ring's wait (171). G5: a signal to the group came twice (179). B5: an old disk and a restarted agent (198). B3, L2: a stopped job's loan took 2.81 s (272) |
| 85304, `rare_calls_amid_faults`, the four that planted bugs needed, and the two that were mended | The same four calls. Nothing else |
| 85305 to 85307, `stopped_jobs_loan` | Held, in 0.7 to 0.9 s, with the cores nearly free |
| 85305 to 85308, `lost_programs` | In the first, three of 36 reports had no lost page after `SIGBUS` or `EFAULT` (243). The others held |

Two of them were wrong in their first run, and were changed by their author. [Somebody else](test-changes.md#a-fourth-reading) has since given the first its load back. `swamped_links` broke F5 with a last check of 10 to 12 s on links that three devices
still filled: those now finish first. In `lost_programs` one program died of `SIGSEGV`, presumably since the stack for its handler of `SIGBUS` was lost too: those now have no handler, and `SIGSEGV` is still a breach.

### Would the checker notice?

The judge now also holds a report's `lost_pages` against the model, and against a death by `SIGBUS`. It caught all of 26 planted errors.

The ten bugs of `sim/planted` were built into the real program, and each met one to three scenarios that seemed apt, with seed 85303. **Six were caught and four were not.** A whole run was not tried on any.
Each of those four now has a scenario, which caught it.

| planted bug | caught by | missed by |
|---|---|---|
| `early_acknowledgement` | `dead_before_whole` | `full_rack`, `garbled` |
| `garbled_write_accepted` | `garbled` | |
| `last_copy_dropped` | `damage_then_reclaim` | `smoke`, `reclaim_then_loss` |
| `lease_never_freed` | `freed` | |
| `page_out_dropped` | `full` | |
| `restart_unnoticed` | `figures` | |
| `reclaim_waits` | New: `reclaim_without_a_disk` | `hung_disk` |
| `seal_unchecked` | New: `only_the_spoiled_copy` | `damage_then_reclaim` |
| `spare_copy_released` | New: `only_the_parked_copy` | `reclaim_then_loss` |
| `stale_copy_served` | New: `rewritten_during_repair` | `no_master` |

Eighteen of the new scenarios also ran on 233727e, from before those bugs' fixes, with seed 85302. Fourteen broke a promise there, and so did 14 of the 26 programs of `rare_calls`.
`unrecorded_borrower`, `lost_code`, `altered_challenges` and `repair_with_mixed_slabs` held, so they are **not known to be able to fail**; the last two bugs were made after that commit.

There is still no trigger for a reboot or a clone (167, 188, 238, 239, 241), for Linux 6.12 or cgroup v2, for pods, for hostile cores, roots and setuid programs, or for 143, 154, 158, 161, 168, 201, 204 and 240.
The judge does not count a donor's `reusable_bytes` against B5.

## 57db2d1, seed 85310, all 100 scenarios

In three processes, and `storm` afterwards, on four cores, at loads of 45 to over 170. The judge caught its 26 planted errors.
**Of 72 promises 64 held, 8 were broken, and none was left out.** No page was lost, and no read wrong. `storm` held, and so did `dead_on_an_old_disk` (198).

| broken | by |
|---|---|
| B3, L2 | A loan on a disk that had just turned slow took 5.21 s (58). **New:** three others took 2.3, 3.5 and 5.8 s, on crowded cores (272) |
| B5 | A host that never returns (57) |
| B7, G3 | As above (43, 50, 59, 62, 170, 171, 178, 180) |
| G5 | A signal to the group came twice (179) |
| F5 | In `disturb`, `losses` and `double_losses`, programs did not report for 10 to 26 s. Most were last checks. Some in `losses` were not, and are **not explained** |
| F4 | In `coded_rest_goes_on`, a read waited. Probably the scenario's fault: see below |

That scenario assumes that its second write goes to a new stripe. In this run writes had been rerouted, and the volume had one stripe more. It held in four more runs each on this commit and on 7fd321d.
A copy that pauses donors during the writes met the same figures once in 22 runs, and there the second write had gone to the three donors that then died, so that its read had to wait. The scenario is unchanged.

**Bug 272.** With four clusters on four cores, 15 of 32 called loans took 2.03 to 3.12 s, whether or not their donors were cut off. With one cluster, twelve took at most 1.3 s, four of them beside 16 busy loops.

`lost_programs` held in four more runs, with seeds 85331 to 85334, after the fix of bug 243.

## d37760e, seed 96401, all 100 scenarios

54 commits later, just after the new stops were undone, by someone who wrote none of the code. Five at a time, and `storm` afterwards, on six cores, at loads of 27 to 139.
The judge caught its 26 planted errors. **Of 72 promises 66 held, 6 were broken, and none was left out.** No page was lost, no read was wrong, and no breach is new.

| broken | by |
|---|---|
| B3, L2 | A loan on a disk that had just turned slow took 5.71 s (58). One whose donors were cut off took 2.31 s, on crowded cores (272) |
| B5 | A host that never returns (57) |
| B7 | A bare futex call (43), an exit word (50), `/proc/PID/mem` (59), a memfd, and a ring under `attach` (62); a short record (170), the last thread's status (178), forks at a task limit (180) |
| B7, G3 | A ring's wait (171) |
| G5 | A signal to the group came twice (179) |

F4 and F5, which were broken on 57db2d1, held. The cores were less crowded this time, so that does not explain the gaps in `losses` there.

| further runs | result |
|---|---|
| `last_thread_gives_the_status` by hand, in the host's network namespace | Held three times of three. Every scenario has a namespace of its own, where the pager hears of no exit: the checker meets what is left of 178, and cannot see its fix |
| `loans` alone on those cores, three times with the same seed | Held. The twelve loans took 0.31 to 0.90 s |
| The simulator, 4,000 seeds from 9640000 | All passed |
| e839730, which changes the agent's records, seed 96402: `smoke`, `freed`, `old_disks`, `dead_on_an_old_disk`, `unrecorded_borrower`, `renamed_host`, `news_on_a_hung_disk`, `released_on_a_hung_disk`, `rolling_restart`, `loan_and_restart` | 23 held, and B5 was broken as above (57) |

None of this was run on a later commit.

## Real programs with a donor killed, on 1979623

`make bench OPTIONS="postgres gentle hard forking --kill-donor --percent 25"` ran PostgreSQL and 14 smaller programs at a quarter of their usual size, on three cores of a busy machine.
All 30 runs gave the right output, half of them with a donor killed near the peak. So did `make demo`. The seven large engines were not run.

## 32d0031

### Seed 32031, the first 12 scenarios only

Only B5 broke (57, in `freed`).

### Seed 107501, all 100 scenarios, by someone who wrote none of the code

Five or six at a time, and `storm` afterwards, at loads of 165 to 362. All the runs below shared the same four cores, which were more crowded than in any earlier check.
The judge caught its 26 planted errors. **Of 72 promises 63 held, 9 were broken, and none was left out.** No page was lost, and no read wrong. `storm` held.

| broken | by |
|---|---|
| B3, L2 | A loan on a disk that had just turned slow took 5.41 s (58). Five others took from 2.05 to over 10 s (272) |
| B3 | Six reclaims in `losses` took 2.4 to 3.2 s, of which the agent counted under 0.04 s |
| B5 | A host that never returns (57) |
| B7 | As on d37760e (43, 50, 59, 62, 170, 178, 180), and an `mremap` after `MAP_FIXED` (78) |
| B7, G3 | A ring's wait (171) |
| B7, G4 | `many_shared_mappings` outlasted the checker's patience. Its report says that it ended well, after 167 s |
| G5 | A signal to the group came twice (179) |
| F5 | In seven scenarios, programs did not report for 10 to 27 s. The crowded cores are the likely cause, but that was **not shown** |
| L1 | A program was paged in `loans`. The disk had measured so slow that its loan, of 68 MiB, was not enough: the scenario assumes that it is |

### The review's checker, seed 107503

The judge caught its 18 planted errors. **Of 50 promises 41 held, 8 were broken, and F6 was not exercised.** No page was lost, and no read wrong.

| broken | by |
|---|---|
| B3, L2 | Three loans took 2.1 to 5.5 s (58, 272). In `storm` two reclaims took 2.6 and 3.8 s, of which the agent counted under 0.2 s |
| B5 | A host that never returns (57) |
| B7 | `/proc/PID/mem` (59), a memfd, and a ring under `attach` (62) |
| B7, G2, G4 | Three programs of `corners` did not end in time, beside the storm of bug 20's case. With the same seed and without that storm they passed |
| F3 | Two of its questions, which the project's checker has long asked otherwise. One reads the status's `totals`, though the borrower was listed as degraded. In the other, every page had a copy on local disk |
| F5 | Repairs in `storm` took over 30 s (207), and programs did not report for 10 to 13 s |

### The review's cases

**Of 105 cases 83 held, 9 were broken and 13 could not tell.** None of those 22 showed a lost page or a wrong byte. Sixteen were run once more, on cores that were less crowded.

| bug | first run | afterwards |
|---|---|---|
| 43, 59 | One of each was broken, as before | |
| 20, the storm | Broken on time, at loads of up to 507: reclaims took up to 4.97 s, and repairs over 30 s | |
| 20, three others | Could not tell, as before | |
| 3, 40, 51 | One of each was broken: out of time | Held |
| 7, 40, 41, 42 (two), 44, 45 | Could not tell: out of time | Held |
| 4 | Broken: it did not end in 90 s | The same |
| 8 | Could not tell: its guest did not end in 110 s | The same |
| 54 | Could not tell: its guest did not end in 200 s | Interrupted after 80 s, for want of time |
| 14 | Could not tell | The same. It patches the helper's code, which the fix of bug 265 has moved by 9 bytes. A copy that allows for that held |
| 43, the mutex | Broken: it did not end in 25 s | The same, twice. One try of a copy with 170 s passed, in 18 s |
| 50, the mutex | Broken: it did not end in 100 s | Once even its control failed, and then the same. A copy with 200 s passed, in 95 s |

### The simulator, the soak, and odd layouts

| run | result |
|---|---|
| The simulator, 2,000 seeds from 10750000 | All passed |
| `soak.py --minutes 4 --lanes 2 --seed 107505`, beside that storm | **Two of 12 runs failed.** Both were `model`, which did not end in 180 s amid some 1,000 pauses. Their stalls kept ending, as in bug 140. They were not run again |
| A device under 1+3 and one under 5+3, with slabs of 260 KiB, against an exact model of its own | 13,473 requests were right, amid 49 kills, wipes, moves between racks, drains, frozen disks and changes of peers, limits and secrets. A third run did not start, since its slabs were too small to be allowed |

### 16 more scenarios

`late_triggers.py` has the triggers of bugs from 244 on. On 32d0031, with seed 107502:

| broken | by |
|---|---|
| F1 | **New: [bug 317](bug-317-slow-parked-reads-never-end.md).** Reads of parked slabs on disks that do 100 reads a second never end (`slow_parked_reads`) |
| B7 | A parent's death (254), the priority of a group (255), a large `fallocate` (298) |
| G16 | A container whose own cgroups have no limit (300) |

`clone_without_hardware` did not finish at first, by a mistake of its own, and then held. It, `lease_churn` and `misrouted_release` were changed after a first run on 7fd321d, in which the first two
asked for a figure which that build lacks, and the third could not fail. They held again on 32d0031.

Fourteen ran on 7fd321d, from before those fixes, with seed 107504, and ten broke a promise there. `addresses_listed_no_more`, `clone_without_hardware`, `lease_churn` and `waits_across_pauses` held,
so they are **not known to be able to fail**; bugs 244, 264 and 276 were made after that commit. Nor are those programs of `late_calls` that are not named above.

There is still no trigger for 245, 247, 251, 253, 256, 260, 262, 265, 269 to 271, 274, 278, 280, 281, 283, 284, 289, 290, 292, 293, 295, 296, 301 and 302.

## e50b544, seed 107506, eight scenarios

`slow_parked_reads`, `nested_containers`, `undecodable_pages`, `only_the_parked_copy`, `reclaim_then_loss`, `bad_sectors` and `hung_disk` held. In `late_calls` only 254 and 255 still showed.
Of bug 317's first cases, that with 40 reads a second ended in 102 s. That with 150 KB a second had read 15 MiB of 16 when its 150 s were over. Given longer, it ended in 162 s.

## The long checks, on 32d0031

Most had not run since b583d3d. **All ran on a crowded machine:** 4 to 12 cores that others shared, at loads of 90 to 450. So no time here says much. No page was wrong, or lost within the model.
The commit is 32d0031 unless another is named.

| run | result |
|---|---|
| `make test-package` | **Passed,** in 579 s. A first run was given up: beside the audit, the guest's own services timed out as it booted. The second guest was given more of the processors. |
| `make test-kubernetes` | A first run was given up likewise. The second **failed on time** in its third check: `fork_and_both_write` ended after about 305 s, of the 300 allowed. It was not run again. A third run, of the first check and the last eight, passed. |
| That hazard at 64 MiB under qemu, side by side | 73 s, and 64 s on b583d3d. So load is the likely cause, but it has not been seen to pass in a pod on this code. |
| `make test-long`, in parts | The swap test and the repair of a code passed. The loan on crowded cores failed, as expected (272). The repair on starved processors, which is expected to fail (207), passed on 3e744d5. The audit's test was not run; its command is below. |
| `tests/machines` on one machine, c3f75a5 | 6 nodes in 3 racks, not 24, for lack of memory; 12 minutes, with no clock faults. **Broken on time:** one `strings` had not ended after 600 s (140). Its pager logged one stall, of 9 s. Of 7.7 million pages none was wrong. The longest reclaim took 0.14 s, and release 19.5 s. |
| `make sim-fleet`, `hosts-100` and `storms-2`, c3f75a5 | On 2,400 hosts with two copies, all was whole 9.0 s after one reclaim, 12.5 s after a tenth of the donors reclaimed, and 14.0 s after a rack was lost. Of 19.7 TB nothing was wrong or lost. The other eleven runs were not made. |
| `make fuzz`, 2 minutes each, with a first form of the fix of 317 | Four targets found nothing. **`donor` failed, by its own fault:** see below. Once mended, it and `volume` found nothing in 7 minutes, and it found its planted bug. |
| `make bench OPTIONS="engine --kill-donor --percent 25 --patience 60"` | **All seven engines gave the right output,** with and without a donor killed, at a quarter of their usual size. So did `h2` and `memcached` a second time. |

**The fuzzer's scene** began before the bystander's write had been acknowledged. Since donors write through, a disk that then fails has that write refused, and the scene demanded the page all the same. It now waits for the acknowledgement, and checks what it did before.

**`coded_rest_goes_on`** now demands the stripes that it assumes, from what each donor lends, and makes a new device if a write was rerouted. It held in its one run since.

### The audit

**Every trial that ended was broken, on time alone.** The first three are of `--seed 42101 --trials 8 --parallel 4`, on 12 cores at loads of 170 to 340. There 42101 ran into its 900 s and gave no verdict, and the rest were given up.
The last two ran side by side on 3e744d5, on 8 cores at loads of 190 to 290.

| seed | pages checked | longest program (140) | longest reclaim | longest recovery |
|---|---|---|---|---|
| 42102 | 944,000 | 213 s | 2.89 s | 11.6 s |
| 42103 | 924,000 | `strings`, ended at 400 s | 3.17 s | 16.0 s |
| 42104 | 717,000 | 291 s | 3.41 s | 10.3 s |
| 42105 | 1,522,000 | 222 s | 0.82 s | 17.5 s |
| 42106, with loans | 1,303,000 | 211 s | 2.76 s, on the host with loans (272) | 11.8 s |

In the first three, no reclaim took an agent over 41 ms by its own log. The rest of the time went before the agent began or after it had answered, and the command is an ordinary process (20).

## The review's cases on 2da0832

Once each, three at a time on four cores: 98 held, 3 broke and 4 could not tell. Those of bugs 1 to 19 held, but for one of 14, which patches
the helper's code at a place that has since moved; a copy adjusted for that held on 32d0031. Three of bug 20 need unsaved pages, which donors no longer have by default.
Bugs 43 and 59 showed, as known. The storm of bug 20, with 400 runnable tasks on those four cores, lost nothing, but was late: reclaims took up to 8 s as the
command saw them (0.3 s by the agent's count), and a repair 57 s.

## Three runs after the later fixes, by someone who wrote none of the code

Scenarios ran side by side, about one for each core or fewer, and were judged together. Other tests shared the machine. In each run the judge caught its 26 planted errors, and every scenario finished.
**No page was lost, and no read wrong.** The checker runs on cgroup v1 alone, and no scenario was added for these runs.

| commit, seed | scenarios | cores, load | held | broken | not exercised |
|---|---|---|---|---|---|
| 07c8c39, 118601 | All 116 | 8, 197 to 514 | 65 | B3, B5, B7, F5, G3, G5, L2 | 0 |
| feef27b, 118602 | 27, mostly the pager's | 16, 141 to 253 | 34 | B3, B7, G3, G5, L2 | 33 |
| **50825bd, 118603** | **All 116** | 16, 43 to 87 | **66** | **B3, B5, B7, G3, G5, L2** | 0 |

| broken | by | in |
|---|---|---|
| B3, L2 | A loan on a disk that had just turned slow took 5.00, 5.02 and 5.52 s (58) | All three |
| B3, L2 | Four other loans, in `loans` and `stopped_jobs_loan`, took 2.03 to 2.79 s. Taken for 272, since they held at the lower load | The first two |
| B5 | A host that never returns (57) | Both whole runs |
| B7 | `FUTEX_WAKE_OP` (43); an exit word (50); `/proc/PID/mem` (59); a memfd, and a ring under `attach` (62); a short record (170); a fork at the limit of tasks (180); a parent's death (254); the priority of a group (255) | All three |
| B7 | Two processes that ended thread by thread were killed, with a message: the checker's pagers are outside the host's network namespace (178) | All three |
| B7, G3 | A ring's wait (171) | All three |
| G5 | A signal to the group came twice (179) | All three |
| B7 | An `mremap` after `MAP_FIXED` (78). One `EINTR` from `epoll_wait` beside `vfork`, which matches what is left of 297 | The second |
| F5 | In `disturb`, `losses`, `double_losses` and `old_disks`, programs did not report for 10 to 18 s, 36 times | The first |

**The cause of those silences was not shown.** Load is likely: all four scenarios held in the two later runs. `disturb` and `losses` were also run again with the first seed, on 07c8c39 and 32d0031 side by side,
at loads of 239 and 485. Both held on 07c8c39. On 32d0031 `disturb` held, and in `losses` one program was silent for 12 s.

**The simulator,** on 50825bd: all 2,000 seeds from 11860000 passed.

## The swap engine and lasting state, by someone who wrote none of the code

New are five scenarios that kill and revive a volume, three for late reclaims, unparking and `forget`, and 35 on the machine's own swap: Linux 7.3, cgroup v1, a loop device,
and a kernel that cannot be swept. Other tests shared the machine and its swap. **In no run was a read wrong, or a page lost within the model.**

| commit, seed | scenarios | cores, load | broken |
|---|---|---|---|
| 5464589, 270801 | The 116 old ones and five new, four at a time | 3, 32 to 222 | B3, B5, B7, S1, F5, F22, G1, G3, G4, G5, L2 |
| 5464589, 270802 | `revivals`, `forgetting`, `late_reclaims`, `swap_smoke` | The same 3, beside that run | F21 |
| 5464589, fded471 and a301e56, 270801 | 21 on swap, each on one of those | 3, and 8 for the last nine; 34 to 113 | B5, B7, F5, G2, G6, G10, W3 |
| bca17be beside 5464589, 270801 | `stopped_jobs_loan`, `loans`, `pager_costs`, `found_containers`, `disturb`, `calls` | 3, 30 to 98 | B3, B7, F5, L2, on both |
| **e398d22, 270803** | **All 124 of the default engine,** eight at a time | 12, 42 to 162 | **B3, B5, B7, S1, F5, F22, G3, G5, L2;** 70 held |
| **e398d22, 270803** | **13 on swap** | 5, 22 to 133 | **B5, G5, G16;** 29 held |

In the last two the judge caught all its planted errors: 27 in each `smoke`, and 7 in `revivals`. The revivals held throughout, each within 2 s.

**Cut short.** The last run was stopped to free the machine. Seven scenarios have **never run on swap:** `old_disks`, `waits_across_pauses`, `damage`, `crowded` and the three parts of `rare_calls_amid_faults`.
Earlier, `damage` ran out of time on the three cores, and so did the first `swap_smoke` and the undivided `swap_calls`. `found_containers` once stopped at a mistake in the rig. Nothing after e398d22 was checked.

### On swap

| broken | by | on |
|---|---|---|
| B5 | 30 s after three of four containers had died, donors held 623 and 852 MiB, where 298 and 295 were allowed. 30 s after the last they held 72 and 2 MiB (360, 361) | 5464589, e398d22 |
| B7, G2 | **New.** `attach` said "every page is resident again" and let go of `churn`, which moves its mappings. With the donors then paused, one of its threads hung for all 90 s. That breaks G8 (`swap_contract`) | fded471, not run since |
| G10 | **New.** A program waited 7 s for silent donors, and neither it nor an area showed a stall. Only `unreachable_bytes` told (`swap_figures`) | fded471, not run since |
| G16 | **New.** Under `attach_under`, a modelled host's first job was OOM-killed 50 ms before its swap was on (`swap_next_jobs`) | e398d22 |
| W3 | A `swap off` that followed one which had given up failed with `EINVAL` | fded471. Fixed, and held on e398d22 |
| G5 | A signal to the group came twice (179) | e398d22 |
| F5 | Programs took 10 to 16 s for their last pass, in which they report nothing | Three shared cores. `swap_disturb` and `swap_losses` held on five; `swap_full` was not run again |

All programs of `corners`, `calls`, `rare_calls` and `late_calls` passed, including those that the pager fails.

After one `swap_losses`, `swap off --force` failed twice with `ENOMEM`, and an area stayed on for 44 s more. Its use rose and fell, though every container had ended, so probably a cgroup that was never opted in
was at its limit. Cgroups with no limit had a few pages there too. So the checker never forces the swap off, and keeps its donors until it is off.

### On the default engine

| broken | by | on |
|---|---|---|
| B5 | **Worse than bca17be, by design:** a rebooted host's slabs stay on donors' disks until `forget`. Also a host that never returns (57) | Both whole runs |
| B3, S1 | **Likewise:** a donor with no disk is late for as long as its borrower is paused | Both |
| B7 | **Likewise:** read-only memory past the limit gets a program killed, and a plain `CLONE_VM` is refused. A `recvmmsg(MSG_WAITALL)` is now refused, where it was short (170) | Both |
| B7, G3, G5 | As before: 43, 50, 59, 62, 171, 178, 179, 180, 254, 255 | Both |
| F5, F22 | A donor that restarts in a pool whose offers are full stays parked, and the volume degraded (362) | Both |
| F22 | 4 MiB were still parked 60 ms after a repair had ended, probably on their way out. The check allows no time for that, and was left as it is | The last |
| B3, L2 | A loan on a disk that had turned slow took 5 s (58). Others took up to 10 s in the first run, and 2.6 and 2.8 s in the last. Side by side, bca17be took 2.5 to 4.6 s and 5464589 took 2.0 to 6.1 (272) | Both |
| F5 | Silent programs, for up to 42 s in the first run; in the last only the final pass of `pager_costs`. Side by side in `disturb`, 22 times on bca17be and 18 on 5464589 | Both |
| B3, F21 | Commands took 2.0 to 2.6 s. In `disturb` the agents counted 130 ms at most | Three cores |
| B7, G4 | `many_shared_mappings` did not end in 90 s. It did on both builds side by side, and in the last run | The first |
| B7, G1 | In `beyond`, a program with lost pages ended with `SIGSEGV`, probably for a lost stack as in `lost_programs` | The first |

### Checks that changed

- **Made strict again.** B5 passed after a reboot only because donors no longer list such volumes, and now counts `retained_bytes`. `reclaim_without_a_disk` judges B3 and S1 again.
  `plain_sharer` makes the call that the other sharers no longer make. Any `late_reclaims` under default settings breaks B3.
- **Wrong at first, and not yet reviewed by anyone else.** `swap_off_and_on` held containers to G6 after `swap off` had raised their limits, as it must; it now holds them to it until then.
  One planted error was dated before its promise was on trial, and so was missed. The long tables of calls run on swap in three parts, with the same programs and limits.
- **Not the same on swap.** The borrowers' own agent never comes back with an empty disk, and a "paused borrower" is a paused `run`. `beyond` and `lost_programs` lose pages on purpose, so they are left to guests.
  These have programs but no form for swap: `nested_containers`, `hostile_container`, `pager_costs`, `paused_pager`, `rejected`, `swamped_links`, `loan_and_restart` and `loan_without_a_runtime_folder`.

## With read-ahead, racks and zones, by someone who wrote none of the code

New are ten scenarios for slow donors, own racks, zones and spared disks, and 13 more for the swap engine, which include the three storms. These runs tried them, and the seven that had never run on swap.
Most had bouts of 15 or 20 s, not 40. [Other checks](swap-engine-checked.md) of that day have their own page.

| commit, seed | scenarios | cores, load | result |
|---|---|---|---|
| 2f0ac45, 4402 | `reclaim_then_loss`, `swap_spike` | 1, 50 | Held |
| 1a9b3bf, 4403 | On swap: `waits_across_pauses`, `old_disks`, `rare_calls_amid_faults_1` | 12, 45 | Held. The second part was stopped, to free the swap. |
| 1ad45c2, 4404 | `cached_without_disks`, `unparking`, `unsaved_reclaim_then_loss` | 1, 42 | Held |
| c1715fb, 4406 | `slow_donor`, `own_rack`, `zones`, `loss_beside_a_slow_donor` | 1, 68 to 80 | **F24:** reads were slowed under 1.5 times, but stalls of 2 ms never showed in `slow_donors`. **`zones` lost 10 MiB:** see below. |
| fe6bee2, 4406 | `zones`; `disk_copy_losses`, which was stopped after 230 s | 1, 70 to 95 | Nothing lost. **B3 and F5, on time:** reclaim commands took up to 7.7 s where agents counted 0.16 s, and programs were silent for up to 25 s. |
| 4d97429, 4407 | On swap: `rare_calls_amid_faults_2` and `_3`, `damage`, `crowded`, `figures`, `next_jobs` | 12, 17 to 46 | Held, G10 and G16 too |

**`zones` was wrong at first.** It killed every donor of the borrower's own zone, in two racks, and spared the borrower. Only other zones are promised, so it was replaced, and the fault model now says that part of one's own zone is not covered.

### 42bb7f7, seed 440108, both engines side by side

24 scenarios ran on the swap, one at a time on 12 cores. All 139 others ran five at a time on ten. The load was 14 to 152, and guests had the other cores. Every scenario that began finished, and the judge caught all its
planted errors. **No read was wrong, and no page lost within the model.** F24 to F27 held.

| on | held | broken | by |
|---|---|---|---|
| The swap | 44 | **B5** | **New, bug 444.** 30 s after three of four containers had died, donors held 428 MiB where 286 were allowed. A renewal had begun after 5 s, with only 68 MiB live, at a load of about 90. |
| | | | 30 s after the last they held 20 MiB. That had fallen and was rising again, so it is probably other programs' pages, which this machine's DAMON sends to any area. |
| The rest | 75 | B3 | Two commands took 3.87 s (`swap_storm`) and 2.13 s (`losses`), where their agents counted 0.55 and 0.03 |
| | | B3, L2 | Three of the pager's loans took 3.0 to 5.3 s (58, 272) |
| | | B3, S1 | A donor with no disk, and a paused borrower, as before |
| | | B5 | A host that reboots or never returns (57) |
| | | F5 | The pager's programs were silent for up to 20 s in `disturb` and `losses`, at loads near 150 |
| | | B7, G3, G5 | The pager's known exceptions |

**Not run on the swap,** for lack of time: `calls`, `rare_calls`, `late_calls`, `rare_calls_amid_faults_1`, `old_disks`, `disk_copy_losses`, `figures`, `late_loans`, `stopped_jobs_loan`, `found_containers`,
`hooked_containers`, `next_jobs`, `signals`, `waits_across_pauses` and `rejected`. Of those, `disk_copy_losses` and `rejected` have never run there. Nothing after 42bb7f7 was checked.

## With the stricter checker of bug 902, seeds 106001 to 106003

27 scenarios ran on two busy cores, most on 9b7cce4d. New are `last_copies`, and on swap `hostile_container`, `local_user`, `nested_containers` and `loans_across_restarts`.
All held, but for B5 in `swap_freed` on 55f0d584 ([bug 444](bug-444-dead-pages-beside-a-busy-survivor.md)). The new guests of `test_swap_guests.py` found bugs 1060, 1061 and 1068.

## Seed 270109, on e2fe245b and af65ad7e

112 of the 183 scenarios ran to their end: 89 without programs on e2fe245b and two cores, and 23 on swap, 16 of them on af65ad7e and nine cores. None of the pager's ran. No read was wrong, and no page was lost within the model.
Of those, only `reclaim_without_a_disk` (bug 1067) and `reboots` (bug 57) broke a promise. Five earlier runs on two overloaded cores did too:

| scenario | broken | then |
|---|---|---|
| `swap_disturb` | G6: 154 MiB under a limit of 48, during a renewal | [Bug 460](bug-460-renewal-passed-the-limit.md), of which that part is fixed. It held on af65ad7e. |
| the same | B3: a reclaim seemed 6 MiB short | Probably slabs that were unparked between the two looks, which the judge now counts. The record cannot prove it. |
| `swap_losses`, `swap_double_losses` | F5: programs were silent for 10 to 12 s | Both held on af65ad7e and nine cores. |
| `storm` | B3 and F5, on time, at a load of 104 | Not run again. |
| `slow_donor` | F24: reads were slowed 1.88 times | Not run again. |

## Seed 270110, on 1491fa74: all 183 scenarios

One run of `make promises`, six at a time on 20 cores, while guests used the others. The judge caught all 61 planted errors.
**Of 137 promises 74 held, 12 were broken, and 51 are not judged by it.** No read was wrong, and no page was lost within the model.

| broken | by |
|---|---|
| B3, S1 | A donor with no disk, and a paused borrower (1067) |
| B3, L2 | A pager's loan took 5.8 s, at a load of 101 (58) |
| B3 | In `unsaved_disturb`, 12 MiB that could not be saved came late, at a load of 100 (probably 1067) |
| B3 | Three partial reclaims seemed 4 to 12 MiB short. Probably the judge's fault: each is just what must have been unparked between its two looks, which newly parked slabs hid. The judge is unchanged. |
| B5 | A host that crashes or reboots (57), and `swap_freed` on a kernel that cannot be swept (444) |
| B7, G3 | Calls under the pager, as its known issues and limits have them. The report shows 20 of the 23; they were not matched to bugs one by one. |
| G5 | A signal to the group came twice, under both engines (179) |
| G6 | In `swap_disturb` and `swap_totals`, jobs held up to 106 MiB under a limit of 48, with renewals in full pools (460) |
| F5, G2 | In `swap_disturb`, two jobs were stuck for 10 s during such a renewal, and a call of a third failed. It could not record which; probably bugs 460 and 365, though the agent ran. |
| F24 | `slow_donor` ([bug 1331](bug-1331-a-stalling-donor-slows-reads.md)) |
| F25 | `swap_own_rack` ([bug 1332](bug-1332-reads-leave-the-rack.md)) |

An independent record, with a checker of its own, ran on the same commit: 25 runs, with 3.9 million page reads and no wrong one. Two of its jobs did not end.
In one, beyond the fault model, a request waited while a holder had come back under another name (probably 1260). The other is [bug 1330](bug-1330-a-guest-stands-still.md).

## An independent record after the pager's removal, up to 086a32e2

Its tools are not the project's, and were written by someone who wrote none of that code. They began on a94f875f, and ran on five cores that other work also used.
**No read was wrong or failed, no write failed, and no page was lost.** The recorder caught a stale, a foreign, a zeroed and a flipped page that were planted, and the paged program a flipped bit.

| what ran | in all | of that, on 086a32e2 |
|---|---|---|
| NBD clients under uneven load, while hosts and racks were killed, paused, cut off, drained, restarted with old or empty disks, and reclaimed | 58 trials, 27 of them mixed with a build of 2642cefe; 1,655 faults, 27.2 million pages read | 24 trials, 7.5 million pages |
| Reclaims among those | 742, the slowest in 0.65 s | 269 |
| Full pools with no local disk and writers waiting | 7 trials, 1.1 million pages read | 1 |
| Short-lived volumes that died amid faults | 945; all was free within 2.2 s of the last fault | 433 |
| Slab files and state that 2642cefe wrote | 42 of 42 opened whole | 21 |
| Its swap server, taken over under load in a guest, on ublk, NBD and loop devices | 6, two of them downgraded and upgraded again | 3 |
| Programs of 48 to 512 MiB that fork, free, move, lock and share memory, and check every byte; on Linux 6.1, 6.12, 7.3 and the machine's 6.18, most of them amid faults | 25 runs, 23 million pages | 12 runs |
| The manual's steps for state, pinned folders, zones, the reserve, `forget`, and cloned, renamed or lost host keys; figures, metrics, options and settings against those of 2642cefe | All worked. Nothing is gone that the changelog does not name | The same, but for options and settings |
| 17 scenarios of `make promises` without programs, seed 270111 | 25 promises held, and B5 broke in `reboots` (bug 57) | All |

| what broke | then |
|---|---|
| B4: a coded volume at its borrow limit took no more writes, as with 2642cefe | Fixed, at the second attempt ([bug 1420](bug-1420-copies-fill-the-borrow-limit.md)). |
| G7: the policy's joins got a job killed within its total | Fixed ([bug 1422](bug-1422-joins-fill-holes.md)). |
| W15: on 8f2b3f74, two of three jobs at 98% of their limits were paged | 3cc55b85 fixed that. None of nine has been since. |
| W6: a job that freed parts of huge pages was paged, on Linux 6.1 but not on 6.12 or 6.18 | Open ([bug 1423](bug-1423-freed-parts-of-huge-pages.md)). |
| F5: pages stayed degraded in 6 of the 7 full pools | Open ([bug 1424](bug-1424-page-outs-still-take-room.md)). 2642cefe misses it on the same six seeds. |
| After a downgrade, a volume's files stay on local disk | Open ([bug 1421](bug-1421-a-downgrade-leaves-pinned-folders.md)). |

A short form ran again on 3cb69278, with new seeds: 12 more trials, the 21 upgrades, the manual's steps and five guests. All held, but for F5 in its full pool.

**Two checks asked for more than is promised, and were changed after they had failed.** Nobody else has reviewed that.

- Two trials with 4+2 on six racks stayed crowded while a rack was full, which F5 now allows. The check excuses that only while fewer racks have room than a stripe has members.
- On Linux 6.1 and 6.12 up to 88 MiB of slabs stayed lent after the last container, for under 1 MiB of slots that the kernel caches. On 7.3 nothing did. Four guests failed on that or on a figure that the check counted twice.
  It now holds them to the bounds of [the sweep's page](../docs/sweep.md).

**Not checked:** the other scenarios of `make promises`, the audit and the soak; the brief's sizes, and separate machines; slow or failing disks; faults beyond the model, and so what merging does to a lost page's neighbours;
the hook, Kubernetes and the package. In guests the policy sent at most 85 MiB of a job out as huge pages, so most of that path ran only on the machine, with cgroup v1.

## An independent record after lasting slabs and copies between donors, on 6d57c8b7 and 259a62a9

By someone who wrote none of that code, on four cores, at loads of 29 to 108. The first three rows use the project's recorder and judge; the other tools are not the project's.
**No read was wrong, and within the model no request failed and no page was lost.** As a control, donors' memory and disks were emptied behind the judge's back, and it reported B1 broken.

| what ran | result |
|---|---|
| 18 runs with lasting memory and seeds 100957 to 100959, with two copies, three with and without `unsaved_limit`, and 4+2: faults during repairs, all agents killed at once, a holder spoiled unread, and upgrades host by host from 2642cefe and 5f660645 | 617 faults, 144 revivals and 9.4 million pages read. All 16 promises that they exercised held. |
| Among those, strikes just after bytes were seen to pass between two donors: source or heir killed, lost, paused, cut off or reclaiming; the borrower revived; all agents killed; the volume rewritten | 99, of 14 kinds. The first three such runs saw no pull, by the checker's own fault, and struck at random. |
| 16 scenarios of `make promises` without programs, seed 100957 | 286 faults. 30 promises held, and B5 broke in `reboots`, as before (bug 57). |
| Drawn clusters with roomy, tight and full pools, two of them mixed with 2642cefe | 15 trials, 306 faults and 4.9 million pages read. **Two missed F5:** see below. |
| Slab files and state that 2642cefe and 5f660645 wrote | 14 of 14 opened whole. |
| Their swap servers and donors, upgraded under four programs in a guest on Linux 6.12; then a donor lost, and the server killed in the repair | Held for 2642cefe on ublk and 5f660645 on NBD. A first guest, on crowded cores, ran out of its 330 s while still making progress. |
| Reclaims in all of those | 367, the slowest in 0.5 s. |

**Not explained:** with three copies and `unsaved_limit`, on six hosts in four racks of which two were nearly full, 4 and 28 MiB stayed crowded for over 60 s, in two runs of one seed.
5f660645 was whole within 18 s in its one run. In the first, a third rack had one slab outside its reserve. In the second it had none, which F5 allows, but 8 MiB also stayed on local disk
while two racks had room, which F8 may not.

**Not checked:** the other scenarios of `make promises`, and so nearly all promises about containers, swap, loans and attackers; the floor of the disk, `forget --key` and `never_cloned`;
slow or failing disks, and saving through a huge page to a real one, since nearly all disks were a tmpfs; the brief's sizes, and separate machines.

## A search that never ended

Three simulations of a lost zone or a cut rack ran twenty times as long as before the tiers. A repair that had only local disk asked for donors at every step, and waiting page-outs asked for any room.
The two became one search, which always found local disk, kept the stripe for the repair, and so left the page-outs waiting: one volume leased 2,400 stripes in half a second.
The repair now does not ask while page-outs wait. That cured only the lost zone. The cut rack needed one of two more changes, which were made together: a search whose floor was lowered counts as failed,
and a stripe that is kept for moves opens its tier.

The volume's fuzzer also found that libgcrypt aborts on a public key with a coordinate under 2^192, so a peer with the secret could crash a borrower. Such keys are now refused first.
