# Bug 2300: tests that failed now and then for no fault of the product

Status: fixed, but for one whose cause is not known. Found by: whole runs of CI, and repeats on busy cores.

| test | cause | now |
|---|---|---|
| `device/test_copies_at_the_borrow_limit` | Its set-up waited for exactly 12 MiB of copies. A repair can stop a few pages short, at the same limit. | It waits for that figure or for the repair to rest, and asserts that the limit is reached. |
| `device/test_added_zone`, and by the same mistake `operations/test_late_reclaim` and `device/test_bad_input` | They waited for the least number of slabs that holds their data. A donor that is slow for a moment sends some pages to a further stripe, which F31 allows. | They wait for that number, or for 8 s without a change. An empty stripe goes back within 2 s. |
| `DirectDisk.KeepsItsBufferBetweenSavesAndFreesItWhenIdle` | It counts page faults, and wants 15 for 30 pages. On a host that gives every program huge pages of 16 KiB, they take 8 to 12. | It turns huge pages off for itself, so that the count is exact. |
| The hazard `move_cold_pages_with_own_userfaultfd`, which reported a page of zeros | `UFFDIO_MOVE` can stop part of the way, and then fails with `EAGAIN`. The hazard took every failure to have moved nothing, and looked for the pages where they no longer were. On Linux 7.3 with huge pages of 16 KiB, 1,287 of 1,436 runs failed so, and 203 of 230 at 91c9fce4. | It reads how far the kernel has got, and checks every page of both ranges. All of 1,436 runs passed, 1,279 of them after a move in part. |
| The last check of `make test-package` | It ran `doctor` while systemd was still starting the agent, which follows a restart of the swap's unit. | It waits for that. |
| `device/test_space::test_idle_processes_use_under_a_hundredth_of_a_core` | Not known. An idle agent uses 10 ms of the 50 that are allowed, and once used 64. It ran beside builds, and beside tests that make cgroups, which every agent looks at. | Unchanged, but it runs among the tests with deadlines, with cores and disk to itself. |

No test runs beside a build any more: see [the schedule](test-schedule.md#builds-first).
