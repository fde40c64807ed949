# Promises that were narrowed, and tests that were eased

An independent reading of ac820ce listed every promise that had become weaker, and every fault test that had been eased after it failed.
Somebody who made none of those changes then went through that list. Each row has one of these verdicts:

- **Restored:** the promise or the test is at full strength again.
- **Bug N:** the promise stands, and the gap is [a bug](bugs.md) with a test. Its file says whether it is fixed.
- **As strict,** or **no gap:** nothing was given up.
- **Weaker:** something was, and nothing makes up for it yet.

Verdicts on tests come from reading each change against the test as it is now. The old forms were not run.
That reading's 43 further promises are now in [the list](../docs/promises.md). Most have no scenario of their own, and their rows say so.

## Weaker than the brief

| where | verdict |
|---|---|
| B3: a frozen donor, local loans, pages that are on no disk | Loans: bugs 58, 272 and 995. No disk: **bug 1067,** new. A frozen donor runs no code, so no fix is possible. F21 adds to B3, which is still judged as broken there. |
| B5: crashes, reboots, a cut-off donor, R3 | Bugs 57 and 198. A cut-off donor is their case: it cannot tell dead from silent. R3 is no gap, since a volume that can be revived has not ended. |
| B5 on swap: slack for each area, an eighth for ever, no bound in time | The time: bugs 360, 444 and 845. The slack lies in slabs that the living use. The eighth is **weaker:** it is part of bug 360, but its tests allow it. |
| B6: speed; a reclaim as a first loss | Restored. Speed is B9. The exception is gone from the row, and from the checker. |
| B7: "all of limits.md" | Bugs 59, 62 and the pager's others. The default engine has none of those limits. |
| B1, B2: exceptions that no longer exist | Restored. The rows cite the known issues. alerts.md and operating.md no longer deny the pager's wrong bytes. |
| B1, B8 on swap | Bugs 363 and 366 |
| S3, F3: unknown racks, a paused borrower | Restored. `unknown_racks` and `figures` already judged both. |
| F5 at the brief's size | Bug 207, which the row now names. |

## Weaker than earlier lists

| where | verdict |
|---|---|
| B3: late without bound if there is no disk | Bug 1067 |
| X3: "unless it has no disk" | The same. The row keeps its words. |
| X3, F23: any host could delete a silent volume's slabs | Restored, but for callers at one address: bug 814. |
| X2: reads without tags; keys in the state folder; keys of the host | No gap in X2. Every page that is read is checked against its seal, and no donor gets a key. "Never leaves its process" is **weaker:** R1 needs the key to outlive that. X6 has what remains. |
| B5: a reboot; a donor with no disk | Bug 57 |
| B7: calls that the pager now refuses | Bugs 62 and 319. Each refusal replaced wrong bytes. Their tests demand the refusal, so only `make promises` shows B7 as broken by them. |
| Known issue 44 has more triggers | Bug 44 |
| README: three sentences | No gap in the promises: B2, B3 and X2 have the full words, and are judged by them. |
| F15, F23 with `disk_copy` | Restored: that setting is refused. |
| F9 with `disk_copy`; its check could not fail | Restored. See [bug 902](bug-902-blind-spots-of-the-judge.md). |
| `unsaved_limit` is no longer measured, and has no alert | **Weaker,** for a setting that is off by default. Too high a limit makes a reclaim late, which is bug 1067. No page is lost. |

## The swap engine's equals

| row | verdict |
|---|---|
| G6 | Bugs 838, 839 and 460 |
| G7 | **Bug 1066,** new. The sixteenth is the error of the kernel's own counts. |
| G13, G17 | **Bug 1063,** whose fix was undone. G13 holds: pinned pages stay. |
| G12: `lost_pages` is `null` | No gap: it claims nothing, and the areas show the loss. A guest now holds the report's status against the real one. |
| F19: only the sum | The sum is restored, by the fix of bug 848. Each limit alone is **weaker:** a swap device cannot tell whose page it is given. The list now states that equal. |
| F4 | Bug 363, and **bug 1068,** new |
| X4 | Restored, with a scenario and a guest. That a container can make its neighbours wait is **bug 1064,** new. |
| L2 | **Bug 1065:** fixed for an orderly stop, and open for an agent that is killed |
| W6 | **Bug 1062,** new. Its expected failure now has a bound. |
| W7 | Restored: the timed test holds the 30 s again. A slower processor is bug 380. |
| W9 | Restored, by the fixes of bugs 381 and 992 |
| W1 | Bugs 370, 440 and 443, which the row now names. |
| F24's 1.5 times; F25's "has room" | No gap: the rows are stronger than volume.md, and are judged as they stand. F25 now names that page's exceptions. |

## Exceptions that were added to the documents

| commit | verdict |
|---|---|
| fe6bee2b, 3eb9f0a7: F26 | Restored, by the fix of bug 809 |
| b3f74fff: F22 | Restored. `unparking` already restarted its donors. |
| b3f74fff, 1ad45c28: B5 on swap | Bugs 360 and 361; the eighth as above |
| b3f74fff: F4 on swap | Bug 363 |
| 61ac764e: four slabs for three | No gap: volume.md derives four, two for holes and two that are leased ahead. |
| 8ff412d1, 88553d09, fcebd4c3: renewals | Bugs 360 and 460 |
| 881f54b5 | Bug 444 |
| e3a32fdf, a98fbb03: B3 and B5 | Bugs 1067 and 57 |
| 24e01908, c69ea8ba: `disk_copy` | Restored: that setting is refused. |
| 7f164e0f, 4f1f2923: all holders restart with unsaved pages | No gap: that is more losses than B1 and F2 allow. By default it loses nothing (F34). |
| 024fe42e to ac820ce2: "ends in a kill" | Bugs 375 to 377, 381 and 992 |
| b3af2149 | Bug 380 |
| 9ba71a73, 1ae384bd: the limit is a throttle on v2 | Bugs 838 and 365. That 3 MiB of a limit cannot be used, where it was 1, is **weaker:** it is the cost of the fix of bug 364. |
| 48a6f234: "Exact" | No gap: the same keys are promised as under the pager, and G12 still holds the status to the real one. |
| f06e7c27 | Bug 346 |
| b50398c6 and four more | Those bugs |
| 138d6362: bug 410 left the known issues | Restored: it is listed, with bug 932. |

## Expected failures

| test | verdict |
|---|---|
| `swap/test_sweep`, 30 s | Restored. It excuses only a guest that ends correctly, but after over 240 s. |
| `swap/test_shortage`, the small flood | Restored: it must pass. |
| `swap/test_server_faults`, a loop device | Bug 366. It excuses any failed check, but `check_server` holds the same scene to `SIGBUS`. |
| `swap/test_open_bugs` | Bugs 460 to 463. Each excuses one symptom. |
| `swap/test_program_hazards` | Bug 370. It excuses only `ENOMEM`. The scene that holds the limit through such a call is an expected failure again, since its fix was undone. |
| `swap/test_adviser`, the file scan | Bug 1062 |
| `device/test_waiting_requests` | Bug 346 |
| `operations/test_reboots` | Bug 57 |

## Eased tests

| commit | verdict |
|---|---|
| fe6bee2b: `zones` | Restored: all three zones die. |
| 24e01908: the referee | Restored: the excuse went with `disk_copy`. |
| 5bb99a7d, e3a32fdf: an answer in 2 s, for the memory | Stricter on pages, of which none may be lost. As strict by default. With no disk or unsaved pages, bug 1067; the reboots, bug 57. |
| f8ca3234, 8fc6d218, 69acc5b2: `shortage.sh` | The small guests are restored, and must pass. That any job may be killed is older than these commits. Larger jobs are as strict. The bystander's immunity, in the flood that takes all memory, was weaker: `swap/test_spared_bystander` has the scene without it. |
| 93246b31, 3fab11dc, 42bb7f7f: moved to `repeats` | As strict, since CI runs those. They have less load beside them. |
| 2e4ec0c4: guests' disks on a ramfs | As strict: a slow disk was never part of those scenes. |
| 23d2007b: nothing bounded what is in swap | Restored, by `swap_hostile_container`. |
| de200e92: `memory.high` for `memory.max` | As strict: they also hold the usage to the limit, where they only read a setting. |
| 4d1a8283: one stranger's page excused any amount | Restored as far as a shared machine allows: each such page excuses one area's slack. The container that fits is as strict. |
| 749e7e79: four pages fewer | Stricter: it must pass, and reads all back. |
| 30751189: NBD for a loop device | As strict: the same stall. Linux 6.1 cannot have that loop device. |
| a301e564: G6 until `swap off` | As strict. W12 needs the raised limit. |
| 4007df85: P5 from the last sighting | As strict: a volume that is seen later was alive. |
| 45a3d396: the hostile donor | As strict, with one more read. |
| a98fbb03: G8's donors are paused; no empty disk; four scenarios | G8 is as strict on what the program needs, since a page that was out would stall it. The rest is bug 367. An emptied disk is outside the fault model for a lasting volume. The four are restored, `beyond` by the guest that loses programs ([its verdict](test-changes.md#since-03bdda3)). |
| f2bbbed5: `swap_freed` | Restored to 28%. Counting resident memory is right, since a resident page may keep its slot. |
| 2fe864de: the pager's hazards | **Weaker, as the pager is:** bugs 62 and 319, as above. |
| 0d86943d: tests of the measured budget | They went with what they tested. See `unsaved_limit` above. |
| fa9267db: the package and Kubernetes | Kubernetes is restored: swap is its default. So is the package's test of Podman and Docker, which runs with both engines. |
