# The tests that changed beside the fixes

Someone who wrote none of it read every change from b583d3d to f58a5eb to a test, the harness, the simulator and the checker of
promises, and judged from the diffs whether each is as strict as before.

## Looser, and put back

Each passes as it now stands.

| change | now |
|---|---|
| `AReclaimOfASpareCopyNeedsNoDisk` had 1 s instead of 20 ms. | 20 ms, on a disk that hangs. It no longer asks that nothing is parked, which was bug 12. |
| The planted bug `reclaim_waits` had become one that is easier to catch. | The old one, which 13 of 1,000 seeds catch. |
| Tests of slow disks were left as they were, but a donor that writes through has nothing to save. | Eight tests of last copies, and `test_disks_that_were_slow_from_the_start_lose_nothing`, also run with `write_behind`. |
| No unit test saw `park_grace` delete a dead borrower's slabs any more. | `ParkGrace.*` does. |
| The referee excused a container that began at a calm moment, for lies that were told before. | It excuses only one that begins amid faults. Seeds 0 to 1,499 pass. |
| The test that kills a pager as children are born had lost its case without cgroup v2. | It has it again. It still cannot aim at the frozen child, since there is none. |
| The agent could do the work that `test_a_later_run_removes_the_cgroup_...` asks of `run`. | The test takes away the agent's record. |
| `many_moves_under_a_debugger`, itself new, went from 1,000 rounds to 300. | 1,000. Nine runs took under 6 s each, six of them on crowded cores. |
| The checker gave each scenario 600 s beyond its duration, not 400, and that was not recorded. | 400 for the scenarios that it had then. |

## Different, and not put back

| change | verdict |
|---|---|
| Only a quarter of the simulator's seeds write behind, and 60% of disks outlast their donor. There are more kinds of fault, so every seed draws anew. | Each old fault is rarer in a seed, and there are no more seeds. But the defaults have changed, and the referee [excuses much less](stricter-referee.md). |
| The planted bug `last_copy_dropped` was rewritten. | Easier, since any early release is now a bug. `spare_copy_released` is the subtler one, and is new. |
| A dead borrower's slabs go on a release message, not after an hour. | A weaker promise: see below. |
| The harness sets `SPILLWAY_DEBUG_OPEN_USERFAULTFD` for every test. | No looser than b583d3d, which always had that door. But few tests meet the filter that ships; `make promises` does. Once without it, 273 tests of hazards, of `attach` and of hostile containers passed, and the 16 that failed were each refused their own userfaultfd. |
| Two new programs lost their alarm of 60 s. | Looser in time. A hang still fails them, after 120 s. |
| Two new tests of debuggers keep away from FUSE mounts. | They avoid the open part of bug 44, which has an expected failure of its own. |
| `test_slabs_are_freed_after_a_reboot`, itself new, is now expected to fail, and its twin asks only for the memory. | Looser, and said openly: it is the price of bug 113's fix. |
| The soak no longer sends `SIGSTOP` to five new hazards of whole transfers and timeouts. | Looser. One had failed so, with seed 1704, and its `read` is as short after `SIGSTOP` with no pager. The other four are by reading. This change is the reader's own. |

## As strict, or stricter

| change | why |
|---|---|
| `Host.restart()` and `TestCluster::crash()` wipe the slabs. So do `beyond` and `figures` in the checker. | A restart always lost them. The audit and the soak therefore never meet a donor that has kept its slabs. |
| Tests set `write_behind`, or a grace of 5 s. | Those were the defaults. `unsaved_floor` was set before too. |
| A read's deadline is set to 1 min, and a firewall rejects for 1 min, not 3 s. | Timed to the second as before, and the defaults must now lose nothing. |
| `SavesEvenASmallLoanAtOnce`, `IsKeptByADiskThatHasStoppedTakingWrites`, `IsSparedWhileOtherSlabsWillDo`, `outcome_test` | What they replace demanded bugs 21, 21, 12 and 25. |
| `expect_pass`, the soak, nine hazards, the impostor of `test_hostile_donor` | They accept no lost page, `SIGBUS` or admission. |
| `test_limit` stops the watchdog too. | The program would not otherwise reach the limit. |
| `test_signals_pass_through` sleeps instead of pausing. | The race was Python's own, and the handler must still run. |
| The termination log has mode 666. | As the kubelet's has, and mode 644 is a new case. |
| The checker's [other changes](promise-checks.md#checks-that-were-wrong), and `unknown_racks` | Compared function by function. The last still kills the rack and reads all back. |
| `wire.py`, the format's fingerprint, the fuzzers and their planted bugs, `page_map_test`, the simulator's stand-in for X25519 | They follow the code. |

## A second reading

Someone else, who also wrote none of it, read the changes from f58a5eb to a779cf9, and three earlier ones. Nothing was run.

| change | verdict |
|---|---|
| The soak spares five hazards its `SIGSTOP` (above). | Looser, and right: each demands a whole transfer or no `EINTR`, which Linux does not give across that signal. They still meet the pager's own stops, and the other harms. |
| The soak seeds each command by itself. | As strict, with the same odds. But CI's seed 1 now draws other commands. |
| `test_slabs_are_freed_after_a_reboot` and its twin (above) | Looser, and recorded as the cost of bug 113. `test_a_reboot_frees_memory_and_holds_up_no_drain` holds the rest. |
| The two `test_a_copy_of_*` look for "; telling its" in the log. | Stricter: that line tells of a presumed death as well as a known one. |
| `test_slabs_released_while_the_disk_hung_do_not_come_back` kills the donor before the thaw. | As strict, and it must now pass. The old order let the donor finish an erasure that the copy of its disk lacked, which no kill could leave. |
| `cold_shared_pages_get_neighbours_when_their_file_is_enlarged` presses three times. | Stricter. |
| `test_the_next_agent_spares_a_later_job_in_the_same_cgroup` has a second case. | The first is as strict. The second is bug 138. |
| The tests of bugs 132, 133, 135 and 137 are no longer expected to fail. | Stricter: their bodies are the same. |
| Bug 127's scene became the hazard `exit_word_of_a_sharer_is_cleared`, and waits 50 ms in each round. | It must now pass, but the waits keep it from a sharer that has not been asked yet. That part is recorded as open, and has no test. |
| `a_low_water_mark_is_reached_in_two_parts_despite_stops`, itself new, has stops only between the parts. | Aimed better, since a later stop would end the hang. It no longer meets a stop before the first part. |
| `test_a_sharer_never_meets_the_poison_that_ends_a_call`, which is new, accepts a stall. | Weak, as [bug 131](bug-131-sharers-died-of-sigbus.md) says. No expected failure shows that stall. |

All else in that range only adds tests.

## The documents

Every row of [the promises](../docs/promises.md) has its first wording. These sentences elsewhere promise less than they did,
each as the price of a fix:

| was | is | bug |
|---|---|---|
| A page whose holders are dead fails after 5 s, or 10 min. | Its reader waits until they return or the job is ended. | 10 |
| A silent volume's slabs are deleted after an hour, and a hostile host holds at most `host_park_limit` and one offer. | They stay until their room is needed, even after its host has rebooted. That host may hold those and two slabs more. | 22, 111, 113 |
| A volume keeps to `borrow_limit`. | A repair or a drain may pass it. | 69 |
| Unsaved last copies are handed on from memory while a disk hangs. | All are saved, so a reclaim parks them at once. If the disk has only just hung, their readers wait for it. | 21 |
| The helper sheds its privileges. | It may keep capabilities, behind its filter. | 18 |
| Before Linux 6.13, a container under `run` may have a seccomp listener, and `vmsplice` does not wait for the pager. | It may not, and the call can fail with `EINTR`. | 27 |
| Nothing excepted a host in FIPS mode. | It can neither lend nor borrow. | 36, 106 |
| Shared memory is paged without fanotify, leases or `CAP_LEASE`. | It needs them. | 29 |

The other new exceptions in [the limits](../docs/limits.md) describe open bugs that had not been known.

At the second reader's request, the soak also keeps SIGSTOP from three later hazards that demand whole transfers, as it does from their five elders.

The last two changes came with the final work on bugs 30 and 44, and were read by someone who did not write it. `test_a_core_on_tmpfs_cannot_outgrow_the_limit`
now gives its container a total, since one without may have its whole core; that is looser, and is the price of bug 30's case. `test_the_check_does_not_wait_for_a_debugger` must now
pass, within the usual 120 s. Neither existed at b583d3d.

## A third reading

Someone who wrote none of it read every change since 233727e to a test, the harness, the simulator, the checker and the documents.
No planted bug and no rule of the referee has changed.

| looser | now |
|---|---|
| `test_many_buffered_reads_may_be_in_flight` went from 8 s to 60. | It must pass in 60 s, and beyond 8 it is an expected failure (bug 49). It took 13 on crowded cores. |
| The test of bug 101 no longer asked that locked memory be resident as soon as it has grown, and the README had dropped the bug. | The old test is back as an expected failure, and so is the known issue. |
| The scene of bug 128 had 20 s instead of 5, and chosen addresses. | The old one is back too, and passes. |
| The thread that splits a mapping during a discard (bug 64) no longer exited meanwhile. | Both ways run under qemu, and pass. |
| The scene of bug 77 gave way to one with a full pipe, and to a hazard that waits until the writer sleeps. | The old one is back. It mostly passes, but it is a race, so it may fail. |
| Three tests of loans held the pager with ptrace instead of `SIGSTOP`. | Two have `SIGSTOP` again as well. The third demanded that a stopped pager keep its loan, which was bug 58. |
| `hostile_container` did not judge X4 if its spy had crashed. | It does. The run failed either way. |
| `test_idle_processes_use_under_a_hundredth_of_a_core` first waits up to 5 s for donors to map their new slabs. | Left so: until then they are not idle. The bound is the same, and mapping that never ended would fail it. |
| One test no longer waited for the pager to stop, and one no longer looked for a child's failure in the log. | They do. |

| as strict, or stricter | why |
|---|---|
| Expected failures that must now pass | Their limits are the same, but for those above. |
| The tests of a dump that the pager slept through | The one that demanded the bug now pauses the watchdog too. They avoid a pager that is tracing; that part of bug 30 has no test. |
| The test of bug 129 | It waits for each step instead of sleeping, and asks the same. |
| Two new hazards became expected failures when their fixes were undone. | They ask the same, and bugs 170 and 171 are open. |
| Two new guests have one processor. | Their scenes wait for each step, and need no second one. |
| The simulated disk lets a probe pass its quota. | So does the real one. |
| `with_descriptors`, `slow_core_search`, the removal of `life.lock` in a test of `top` | They keep the old scene beside the new code. |
| The rest | They only add cases or checks. |

**New tests that could have failed by chance.**

- The soak would have sent `SIGSTOP` to eight new hazards whose calls Linux itself cuts short then. Each failed so. The six that are still hazards are spared.
- Four of them also failed when the soak resumed their pager, since `run` passes `SIGCONT` on. That is the pager's fault (bugs 59 and 77), and
  `test_sigcont_does_nothing_to_a_running_program` is expected to fail. The soak still pauses their pager, but resumes it alone: 68 runs of 68 passed.
- Four tests with close deadlines now run alone, with the same limits. Two waits that were no promise have the usual 30 s.
- A pager that the tests of dumps found tracing was stopped again before it could run. One hazard's child outlived a parent that had failed.

**The documents.** No promise in [the list](../docs/promises.md) has new wording. Each new exception elsewhere belongs to an open bug. One of them is new
harm: to free slabs after a reboot, a suspended machine now loses its pages to a perfect double ([bug 113](bug-113-new-boot-id-is-no-proof.md)), which it did not at 233727e.

## A fourth reading

Someone who wrote none of it read every change to an existing test since f181815, and the third reader's own. The simulator's referee and its planted bugs are unchanged.
All that was put back was run, and found no new bug.

| looser | now |
|---|---|
| Since bug 113's third fix a volume gets freed slabs back. So the tests that a copied disk, a new boot id or a living volume frees nothing would have passed though it did. Their text was the same. | Five of them also demand that nothing was freed. |
| For the same reason the tests of freeing after a reboot pass with the bytes still on the disk. | That is the fix's price. `test_a_rebooted_hosts_slabs_leave_the_donors_disks` asks what they did, and is expected to fail. |
| They also give a host that has no card a false one. | The case without is an expected failure (bug 57). |
| Bug 198's test waited for the death's file before it restarted the agent. | It does not wait. |
| Bug 101's test had 60 s instead of 20. | It must pass in 60, and from 20 on it is an expected failure. It took 8. |
| The stopped pager's loan was no longer tried with donors that lend nothing. | It is, and must pass. |
| The expected hangs of bugs 27, 44 and 124 would have hidden wrong bytes. | Only the hang is expected. |
| A second test of bug 140 expected any failure of the audit, even a lost page. | It is gone. The first runs the same command, and expects only lateness. |
| `swamped_links` had its devices finish before the program's last check. | They share the links again. The program reports its progress in that check, and may not be silent for 10 s. It held with the seed 85303. |

| left so | why |
|---|---|
| The soak spares the later hazards its `SIGSTOP`. | Each of nine passed without a pager, and failed without one under that signal. |
| The soak resumes the pager of four hazards without `SIGCONT`. | Looser, for bugs 59 and 77, which `test_sigcont_does_nothing_to_a_running_program` shows. With that signal two of them failed 29 runs of 138. The other two failed even with the new stops. |
| The stops that left threads in their calls were undone, with their tests. | The older tests are as they were at 7fd321d, and expected to fail again. The two that show bug 151 under a freezer and bug 77 for a `read` have since been put back, as expected failures. |
| Four tests run alone. | Their limits and their own load are the same. |
| The tests of bugs 176 and 177 wait 30 s, not 10 and 5. | Looser, but no time is promised, and both bugs were of something that never came. |
| `lost_programs` has no handler for `SIGBUS`. | A handler needs a stack, which was lost too. `SIGSEGV` is still a breach, and the report is now held against the death. |
| `coded_rest_goes_on` | It does assume a layout that rerouted writes can change, and may then blame F4 wrongly. It accepts no wrong answer. |
| `new-pids` also gives up root, and the tests of processes that cannot be paged drop `CAP_SYS_RESOURCE`. The test of the log's word on `RLIMIT_AS` has a hard limit. | The old cases are paged now, and new tests demand that. Since [bug 301](bug-301-way-out-of-pid-namespace.md), `new-pids` is as it was before, and the two hazards that demanded its paging are gone. |
| `test_strangers_are_turned_away` no longer waits for exactly one stripe if writes were rerouted. | That wait was wrong then, since two stripes hold data. It only sets the scene, and the checks are the same. |
| Each guest has a session of its own, and `make test` leaves out the one long guest. | A guest gets more of the cores, with the same limits. That test is new, and was marked for `make test-long`. |
| The test of bug 277 was rewritten. | Stricter: it has real late files, reads the data back, and must pass. |
| `test_a_reclaim_never_waits_for_the_disk` | Its expected failure comes after all its old checks. |
| The second case of `test_a_copy_of_the_whole_disk_on_this_kernel_frees_nothing` | The first is as it was. |
| `slow_punching.cc`, `slow_reading.cc` | They hit the races that they had come to miss. The tests of bug 27 now fail if no punch was held up. |
| A scene's debugger no longer checks that it has detached. | The pager may have made it. The scene now also writes and reads its pipe. |
| The rest | Expected failures that must now pass with the same limits, moved code, and added cases. |

Two changes came after that reading, and were checked by someone who made neither. Both undo part of a fix, with tests that had come with it. The `owner` case of
`test_a_containers_own_cgroups_share_its_pager` is unchanged, but expected to fail ([bug 273](bug-273-a-pager-for-each-of-a-containers-cgroups.md)). The two hazards
that changed their children's PID namespace are gone, and `new-pids` is as it was at 7fd321d.

## A fifth reading

Someone who wrote none of it read every change to a test, the harness and the checker since 32d0031, and 2879192. The simulator, its planted bugs and `.ci` are unchanged. No seed was changed.

| looser | now |
|---|---|
| `test_a_swapped_descriptor_lets_no_child_out` passed though the pager killed the program, which it did not before bug 62's fix came back. | That kill is an expected failure, and the limits name it. |
| Two tests of reboots took away the route to every donor, not only to the first (bug 308). | They try both. With one cut off, the record may change, since the other donor is told at once. |
| An expected timeout (bugs 44, 189, 262, 281, 327) would have hidden a wrong byte that another process of the container had met before. | `Container.finish` fails on that. |
| `a_write_stays_with_its_file_despite_stops` failed on crowded cores, and was made to wait until its writer sleeps. | The first timing is kept, as an expected failure of bug 77. It failed 2 runs of 124, and 1 of 100 on 32d0031, so the bug is not new. |

| change | reading |
|---|---|
| 2879192: the timeout of `test_a_process_with_no_mapping_to_spare_is_paged` became an expected failure. | Looser while it lasted. Bug 303 is fixed, and the test is again as it was. |
| 2879192: three waiting tests run at a time, not two. | Their limits and load are the same, and they have less of the machine. |
| Bug 189's test in a forked child waits 60 s, not 10. | The 10 s only ended an expected hang. It must now pass, within its sibling's time. |
| `test_gdb_can_continue_...` waits 120 s, not 15. | Likewise. It also demands the breakpoint, and no `SIGSTOP`. It took 25 s on crowded cores. |
| Bug 300's test waits 30 s, not 5, and its process is one cgroup deeper. | Likewise. The case that is left waits 3 s, and expects only that timeout. |
| `newborn_children_ask_to_be_traced` lasts 3 s, not 5. | Its pager now stalls in the gap, so it hits it more surely, and it must pass. |
| The tests of bugs 151 (two), 298, and 27 through a second mapping | Expected failures that must now pass, with the same limits. |
| `Presser` repeats, up to 20 times, until a punch has been held up. | It only sets the scene. The tests still fail if none was. |
| The test of a card that appears pauses its device before the routes go. | Stricter: no last word can free the slabs in the agent's place. |
| `coded_rest_goes_on` takes up to ten devices until its stripes lie as it assumes. | It chooses before the fault, and the check is the same. |
| The fuzzed donor's bystander waits until its write is acknowledged. | Only such a write is promised. The checks are the same. |
| `new-pids` gives up root again. | The case that keeps root is paged now, and two hazards demand that. |
| The swap test demands `PR_SET_IO_FLUSHER`; bug 255's scene checks its pages; bug 125's reads its answer; bug 30's demands the core's size. | Stricter. |
| Bug 64's two expected failures became `test_short_discards.py`. | Stricter. They accept the kill, and old bytes beyond the split, which is that bug. Three further scenes may not go on with old bytes, but may be killed. |
| Bug 98's two expected failures moved to `test_open_layouts.py`. | Stricter. They accept another page's bytes, zeros, or a reported loss, which is that bug, and only in its own scenes. |
| Bug 101's test under a debugger runs on the host's kernel, not in a guest. | The same scene. It accepts only pages that are not yet resident. Two tests of its growth stay in guests. |
| Bug 178's expected failure became two tests. | Stricter: a wrong status fails both. One accepts the kill, and the other expects it. |
| The tests of bugs 152 and 224 wait for the log's line, not 4 s; those of 180 and of `SIGCONT` wait longer. | A timeout is no longer accepted, so it must not come early. |
| The scenes of bugs 43, 50, 97 and 127 moved to `cold_words.cc`. | Each accepts its own message. Each has three tries, and all three must pass or show the bug. Bug 97's locks its heap so as not to miss its moment. |
| The expected failures of bugs 28, 30, 32, 38, 46, 49, 59, 77, 78, 113, 118, 125, 151, 170, 171, 179, 217, 254, 262, 273, 281 and 297 | Stricter: each accepted any failure, and now accepts one. |
| `test_a_server_outlasts_sockets_that_fill_its_limit`, itself new | It takes a stall of 90 s for bug 315 too, whose finder once saw one. Wrong bytes fail it. |
| `Ring`, `slow_reading.cc`, `slow_scanning.cc`, `stopping.h`, `split_discards.cc`, `mended_mappings.cc`, `pagemap.cc`, `held_helpers.cc` | New settings and helpers. Without them each does what it did, but that the discard's ring has two entries and a memfd beside it. |
| Bug 255's first scene had to pass for a while, and is expected to fail again. | That fix was undone (bug 335). It accepts only `EPERM`, where at 32d0031 it accepted anything. |
| The test of Ctrl-C takes the terminal's `^C` anywhere in the two lines. | The kernel signals before it echoes. It still demands one echo, one `interrupted`, and then `done`. |
| `a_waiting_write_goes_to_no_other_pipe_or_socket_despite_stops` causes two stops before its reader begins. | It hits a second stop's bug far more often. A reader that wakes the writer before the first stop is left to the expected failures of bug 77. |
| Bug 62's expected failures wait for the log's line, not 3 or 4 s. One moved to `make test-repeats`. | Stricter: each accepts only its own message or error. CI runs them all. |
| Two new guests that are marked `repeats` also ran in `make test`, and one could start before its program was built. | They run in `make test-repeats` alone, which builds it. The reader made this change. |
| The unit test of sharers' OOM scores, itself new, is disabled on the host. | It can fail only with `CAP_SYS_RESOURCE`. A guest runs it, and demands that it passed. |
| Two hazards of bug 77 stop waiting for their writer to sleep once it has ended. | They waited for ever, once in 48 crowded runs under `SIGCONT`. The same checks follow. Another reader read this one. |
| The rest | Moved code, and added cases. |

Older expected failures that still accept any failure, and were not changed: those of bugs 54, 57, 58, 143, 169, 198, 207 and 218, and bug 59's in `test_confining.py`.

## With the last fixes of bugs 20 and 113

Listed by their author. [The decision](pages-before-room.md) is that a deadline or room yields to a page.

| test | change |
|---|---|
| Each unit test's `dropped_bytes` of a reclaim's report | Now `overdue_bytes`, with the same expectation. Zero is stricter, since spare slabs were dropped uncounted. |
| `UnsavedLastCopy.IsDroppedVisibly...`, now `MakesAReclaimLate...` | It demanded the loss. It demands an answer in 2 s, every page, and then the memory. |
| `WriteBehind.DropsOnlyTheUnsavedParts...`, now `IsLateOnlyWithTheUnsavedSlabs...` | It demanded four lost pages. Now none; one slab on each donor is late, until 1 s after the disks work. |
| `WriteBehind.KeepsTheDeadline...`, now `AnswersByTheDeadline...` | Looser in time: the memory that was dropped is overdue. |
| `Overtime.*`, `UnsavedFloor.*` | No `overtime`, and the case that demanded a loss is gone. They and `reclaim_both_from_a_paused_volume` wait for the memory, not only the report. |
| `ThreeBadHolders.*` | A reclaim no longer tears slabs, so a restart of those donors does. The checks are the same. |
| `LongPause.GivesUpOnlyTheRoom...`, now `GivesUpNoRoomEvenAfterAnHour` | Reversed. It also kills the other holder. |
| `AttestedDeath.GivesTheRoom...`, `IsNotUndoneByARestart...`, `LeavesNothing...AfterAWeek` | Reversed, and renamed: each demanded a deletion, and demands every page. Their set-up still demands that nothing is lent after 10 s. |
| `reusable_bytes`, in `release_message_test`, `test_reboots` and `test_agent_restarts` | Renamed `retained_bytes`. |
| `test_a_reboot_that_renumbers_the_disks_frees_the_slabs` | The 30 s are unchanged, with and without disks. The record now goes only after `forget`. |
| `test_freed_slabs_make_way...`, now `test_forgotten_slabs_...` | The 30 s are unchanged. The file system gets the room after `forget`, not by itself. |
| `test_a_suspended_machine_outlives_its_double_on_donors_with_no_room_to_spare` | No longer expected to fail. Another expected failure has a new reason. |
| `test_nor_does_attesting_its_own_death` | The host gets no new slabs, where its old ones made way. The limit is the same. |
| `test_a_reclaim_never_waits_for_the_disk`, now `..._waits_only_for_pages_that_are_on_no_disk` | With `unsaved_floor` and paused borrowers it demands lateness, then the memory, and no loss. All four cases also run with the defaults, under the old limits. That file's other tests read `overdue_bytes` for `dropped_bytes`. |
| `bench/storms/reclaim.py`, which `test_storms` uses | It times a late reclaim until the memory is back, and has no `dropped_mib`. |
| The checker's `reclaim_without_a_disk` | Looser in time: the command must say in 2 s that it is late, and the memory be back 2 s after the borrower wakes. |
| The fuzzed donor | Stricter: the bystander's page is never excused. |
| The referee | A reclaim that writes behind to a hung or failing disk no longer counts as a loss. It may be late instead, as may one that writes behind and was frozen; that must show, and end 3 s after the faults. A tenth of the trials end with doubles and a restart of every donor, and those that write behind with late reclaims by all, after all their old faults. `test_chaos` demands that some reclaim was late. |
| The planted bug `reclaim_waits` | Refreshed, and now caught by a fifth of the seeds. `unsaved_slab_dropped` and `double_believed` are new. |
| `alerts_test.yml` | Without `SpillwayReclaimDroppedSlabs`, and with a case for overdue and retained bytes. |

## With the refusals

These changed with [the refusals](refusing-calls.md). Their author lists them. Paths are under `tests/pager`, unless they begin with `promises/`.
A star marks a test that was seen to fail on the program from before.

| bug | test | change |
|---|---|---|
| 311 | Hazard `read_only_memory` | Replaced by `read_only_memory_comes_back_and_stays`\*. **Looser on purpose:** read-only memory beyond the limit no longer works. `test_read_only_memory_that_fills_the_limit_is_named_in_the_kill` is new. |
| 311 | `no_rings_worker_`\*, `no_waiting_call_` and `no_read_from_a_disk_writes_to_read_only_memory` | The read-only memory is a third of the limit, not 1.5 times it, beside executable memory that must leave. The first is no longer expected to fail. |
| 311 | `request_waits_in_a_ring_while_read_only_memory_must_leave`, `read_only_pieces_beside_a_flood` (both renamed), `sharer_changes_protection_during_evictions`, `executable_memory_cannot_be_made_again`, `no_mapping_is_left`, `protection_keys.cc` | They use writable, executable memory, the only kind whose protection the pager still changes. The second now counts executable mappings, and the third checks that the sharer's `PROT_READ` stays. |
| 311 | `promises/` `read_only_memory` | The same program, which is now killed. It counts against B7, not G2. `executable_memory` is new, for G2. |
| 98 | Every `clone(CLONE_VM)` that makes a process without `CLONE_VFORK`: the users of `kShareMemory`, `leaves_its_id.c`, and `start_sharer` in `promises/` | They add `CLONE_UNTRACED`, and so go on testing sharers. One of the three expected failures was renamed. |
| 98 | `test_no_plain_sharer_is_killed_in_a_move`\*, `only_threads_spawns_and_leak_checkers_share_memory`\* | New. The first is those three with their old flags; if `clone` gives `EPERM`, the parent makes the move. |
| 98 | `wipe_on_fork_is_set_too_late_for_a_fork_into_a_cgroup`, `a_fork_freezes_no_cgroup` | Deleted: they need `clone3`. |
| 170 | `recvmmsg_leaves_no_gap_in_a_busy_stream`\* | No longer expected to fail. On `EOPNOTSUPP` it asks for one record at a time. `recvmmsg_waits_for_all_of_one_record_at_most`\* is new. |
| 170 | `recvmmsg_fills_each_record_of_a_stream_despite_stops`, `exec_comes_while_records_are_mended` | One record a call; no `MSG_WAITALL` for its records of one byte. |
| 170 | `promises/` `records_are_whole` | Unchanged. It now fails B7 on the refusal. |
| 27 | `test_under_attach` | Replaced by `test_a_pipe_that_took_pages_before_attach_misses_no_write`, with two new hazards. Its old hazards still run under `run`. |
| 27 | `test_a_pipe_that_takes_shared_pages_as_they_leave_misses_no_write`, and the expected failure for a mapping that has grown in place | All five run under `run`, and the writer is now the pipe's reader. Two also run under `attach`, as `test_under_attach_it_is_given_none`\*. `test_the_hook_refuses_vmsplice_from_the_start`\* is new. |
| 27 | `test_the_writer_may_be_that_pipes_reader` (expected to fail), `test_a_neighbour_that_is_given_the_freed_frames_does_not_pass_for_a_pipe` | Deleted. The first's hazard still runs under `run`; the second tested deleted code. |
| 27 | `spliced_page_is_written_while_a_stuck_debugger_has_the_helper`\*, `debug_beside_a_pipe` | They splice before they grow, and so before they have the filter. The first is no longer expected to fail. |
| 124 | `cold_shared_pages_stay_in_a_pipe_that_grew_while_the_call_waited` | It names 1 MiB, which is what its pipe grows to. `vmsplice_is_offered_any_private_memory_but_little_shared`\* is new. |
| 124 | The large pipes in `test_guest_kernel.py` | They accept `ENOMEM`. The expected failure has become the second scene of the test that passes. |

## Lasting state

| test | change |
|---|---|
| `donor_attack_test.cc` | The victim's slab on the donor has id 2, not 1: a slab on local disk is now numbered when it is set aside. |
| The planted bugs `seal_unchecked` and `stale_copy_served` | Refreshed. |

## A second reading of all changes since bca17be

Someone who wrote none of them read every change to a file that bca17be had in `tests/` or `sim/`. The three lists above are true to the code. Where a test demanded a loss or a deletion, reversing it
was right, and the pager's tests are looser only where a call is now refused. No seed has changed. All 15 planted bugs of the simulator are still caught, and so is the NBD fuzzer's; the others were not run. These were looser than they had to be:

| test | what had slipped | now |
|---|---|---|
| The simulator's accounts | They were checked only after the new endings, whose restarts make volumes call anew, which frees a leaked slab. | Checked before those too. |
| The referee | A donor that writes behind and was frozen had until 3 s after all faults, even on a sound disk. | 2 s from its thaw, as before. 1,200 seeds pass with both changes. |
| `WriteBehind.AnswersByTheDeadline...` | It never asked for the memory. | It is back 2 s after the volume wakes. |
| `reclaim_both_from_a_paused_volume` | It took the donor's word for the memory. | It asks the machine. |
| `BlockDeviceTest.ReadsPassWritesThatWaitForRoom` | Since writes are paced, the read came before the write had met the full store. | The write is first again. |
| `storm/pressure.sh`, and the judge's F9 | Unchanged, but `dropped_bytes` no longer says anything of a reclaim. | Both also demand no `late_reclaims`. |
| `bench/storms/reclaim.py` | Any failure of the command passed for lateness. | Only lateness does. |

Bug 98's three expected failures remain, with `CLONE_UNTRACED`: that bug is narrower, and not gone.

That reader replaced one new test, and nobody else has checked this yet. `test_writes_that_are_too_many_to_keep_are_refused_so_that_a_read_passes` demanded an `ENOSPC` that
[breaks promise B4](bug-346-full-device-refused-writes.md). Its workload and its bound on memory are now in `test_a_read_passes_writes_that_are_too_many_to_keep`, where no write may fail and
the read is expected not to pass. `test_a_read_passes_as_many_writes_as_are_kept` is new.

## A third reading: the swap engine's tests, and bug 346

Someone who wrote none of these read them at 0a04e96, and ran nothing. A star marks a change made before the test's first commit, so that only its result could be read.

| change | verdict |
|---|---|
| The flood in `shortage.sh`: no job need live\*, the bystander has `oom_score_adj` -1000, and there are 200 sockets, not 40 | **Weaker than it was,** and changed after failures. It is as strict as "a kill and not a hang", and now demands the death of the flood's owner. But it passes if every ordinary program is killed too, which is a known issue. No expected failure keeps the old scene. |
| `xfail(run=False)` in `test_shortage.py` | **Weaker.** Three cases never run: the only one on cgroup v1, and both of two hosts that lend to each other. That test's jobs and guests were enlarged first, and it still hung. The known issues say so, but those two promises are neither kept nor checked by CI. |
| A container that fits and scans a file became an expected failure\* | **Weaker.** It has no `raises` and no bound, so it also accepts a killed job, or any amount of paging. It should demand status 0 and only a few pages. Without a scan, no page may leave. |
| A waiting container: `RssAnon` plus `VmSwap`, within 4 MiB, for `VmSwap` within 8 | Stricter on the sum, and from below. **Weaker from above:** nothing bounds what is in swap alone, which is what the two limits are about. |
| `smaps_rollup` in `lets_go`\* | As strict as the promise: it demands zero, and unlike `VmSwap` it counts the memfd. |
| `holds_the_limit_and_the_total`: 16 and 32 MiB, for 32 and 72 | As strict on the peak and the kill, with smaller margins in MiB. **Slightly weaker** on bytes: a third as much must leave, and the `check` before `write` is gone. The larger test on the machine keeps it, but only for that machine's cgroup version. |
| The replaced test of `ENOSPC` | The old test was wrong, as it demanded a breach of B4. The workload and the bound on memory are kept, no write may fail, and the expected failure accepts only the waiting read. Stricter for writes, **weaker for reads:** on one connection they are shown to pass 256 MiB of writes, not 800. The rest is bug 346, still open. |
| After `swap recover` on ublk or NBD the program must survive\* | Stricter than a `SIGBUS`, and what `docs/swap.md` promises. The areas must still go, and on a loop device it must still be `SIGBUS`. |
| `make test-swap` | As strict. bca17be had no `tests/swap`, the other stages select as before, and CI runs the new target, with its `repeats`. So no test has left CI by this move; those replaced or deleted are listed above. The hundred kills are `long`, and CI makes six. |
| `Cgroup.create` closes swap when it has a limit | As strict: no test can pass by somebody else's swap, and `attach` must open swap itself. The benchmarks' one limited cgroup asks for `may_swap`. |

After that reading, the file scan's expected failure accepts only page-outs, and the dropped `check` is back. A crash or a hang of the guest in
`test_a_flood_that_takes_all_memory_ends_in_a_kill` became an expected failure (bug 376), with no second reader.

## A spare row in coded pools (bug 351)

`test_scattered_trims_make_room_in_a_full_coded_pool` is no longer expected to fail. It fills four pages fewer, since the volume now keeps that row; the pool is as full
for page-outs as before. Its trims and its 6 s are unchanged, and it now also reads everything back.

## Writing behind became `unsaved_limit`

No test of the default changed. These had turned on the mechanism that is gone:

| test | now |
|---|---|
| The quarter of the simulator's seeds that wrote behind | The same seeds, faults and verdicts, with a limit of six slabs: what the slow disk saves in 0.75 s, where the budget was 0.8 s. |
| `last_copy_test`, `unparking_test`, `ThreeBadHolders` | Everything is unsaved, which is more than before. Same verdicts. |
| `write_behind_test` | `unsaved_limit_test`, with five slabs for the budget's 4.8. Where a test waited for all to be saved, slabs are now parked and brought back. |
| Its `SavesEvenASmallLoanAtOnce` | The opposite is now wanted: `KeepsRewritesWithinItOffTheDisk`, `IsNotKeptFullByQuietSlabs`. |
| Its `UnknownDisks.*` and `SharedDisk.*`, and `disk_gauge_test` | Deleted with the measured budget. `IsNeverPassed` holds the bound that replaces it. |
| Its `SendsBorrowersAwayFromAFailingDiskUntilItIsMended` | It writes a page after the disk fails, since an idle donor no longer saves at once. The 1 s is the same. |
| Its `ScatteredPages` | Expects the quarter that is counted for neighbours, since no part is saved before the reclaim any more. Same tolerance. |
| `test_disks_that_were_slow_from_the_start_lose_nothing[behind]` | A limit of 40M, which is 0.8 s of those disks. |
| Two tests of `test_donor_disks.py` | They park and bring back the slabs, where they waited for saves. |

## `memory.max` at the total

On cgroup v2, three checks in `tests/swap/adviser.sh` waited for `memory.max` to be the limit, which [it no longer is](no-page-can-leave.md). They now wait for
`memory.high` to be just under the limit, and for the usage to be within it. The check of the peak, and that of `memory.max` after letting go, are unchanged.

## Swap tests that rested on luck

On this machine DAMON pages out idle tmpfs pages of any cgroup, some ten a second, so a host's `pages_out` says little about one container.

| test | what was wrong | now |
|---|---|---|
| `test_output_is_right[jvm]` | The JVM's peak is 201 to 257 MiB. CI's reference run had 257, so the limit was 214, and the job fitted: in three runs at that limit it needed 202 and paged nothing. | The limit is at most 200 MiB / 1.2, which is lower than before. Every program's own report must show page-outs too. |
| `test_a_container_that_fits_pages_nothing_and_costs_no_thread_or_process` | It demanded that the host had paged nothing. | The kernel must show no swap for the container after each step, and the adviser no page-out. |
| `test_swap_comes_with_the_first_container_and_borrows_nothing_yet` | A stranger's page leases a slab. | Nothing may be lent unless the kernel has written a page to swap. |

## The tests of a host's shortage, and of the server's faults

| change | why |
|---|---|
| `test_shortage.py` has no expected failures | Bugs 375 to 377 are fixed. Its scenes, sizes and limits are unchanged. |
| Two guests that lend to each other have a cable of their own, not forwarded ports | qemu's user network aborted (`soread: Assertion 'buf_len != 0' failed`), here and once before. |
| On a loop device, a program must survive the death of server and standby | It had to get `SIGBUS`. With the agent dead too, it still must. |

## The simulator's seeds with `disk_copy`

From 2,000,000,000 on, a reclaim may be late once the disk of a borrower with `disk_copy` has failed or hung, if the donor is frozen or its own disk is full, slow or faulty too ([why](remote-memory.md#what-went-wrong-and-what-was-not-built)).
It must still answer in 2 s, and lose nothing. Other seeds are judged as before.

## A reading of all changes since 71c158e

Someone who wrote no product code read every change to an existing file in `tests/` and `sim/`, and to what CI runs. No seed has changed, and no test that CI ran has left it, but for those of the deleted budget of unsaved pages.

| change | verdict |
|---|---|
| Earlier, and unread until now: the flood's expected failure (376) | **Was weaker:** it accepted any crash or hang, which is all that the test is for. It is gone again, and so are the three cases that never ran. |
| Likewise: the file scan's `raises`, the `check` that came back, G6 in `swap_off_and_on`, and the tables of calls in three parts | As strict, or stricter. The file scan still has no bound on how much is paged. |
| `memory.high` for `memory.max` in three checks on v2 | **Weaker, as the product is:** the limit is now a throttle. Without a stall the peak is checked as before. |
| The JVM's limit; page-outs in each program's own report | Stricter. |
| A container that fits: its own swap, for the host's page-outs | As strict on the container. |
| "Borrows nothing yet", unless a page was written to swap | **Weaker** on a machine with DAMON, where one stranger's page excuses any amount. As strict elsewhere. |
| The full coded pool, four pages smaller | Stricter: it must pass, and reads all back. |
| `unsaved_limit` for writing behind | As strict, for a setting that now leaves the measuring to the operator. Two tests had loosened, the 1 s of a failing disk and the held writes of `HearsReleases...`, and were put back. Nothing replaces the deleted tests of unknown and shared disks, since nothing does that any more. |
| Late reclaims in the seeds with `disk_copy` | Those seeds are new, but this was **loosened after two of them failed,** and then narrowed to donors that cannot park either. Any donor's disk under 1 GiB/s still counts as that. The default's seeds are judged as before. |
| The simulated fleet's rates, zones and disks | Its defaults are the old ones. A late reclaim now counts until the memory is back, which is stricter. |
| Compaction's slack of 28%, for 35%; a loop device that must outlive server and standby | Stricter. |
| The cable between two guests | The same scene, sizes and verdict. |
| The long stall on 6.1 uses NBD, not a loop device; `host_tuning.sh` no longer expects huge shared pages | They follow what the product supports. Both tests are of the same day. |
| The mark `pager`, its guests, and the new schedule | Every test that is not `long` is in one of CI's stages. Two real programs with faults left `make test` for `repeats`, which CI runs. Tests with deadlines now have guests beside them, on other cores. |
| The pager's guests on 7.x | The same scenes, and stricter verdicts on short discards, but on a kernel that lacks the flaw. On 6.12 only the refusal is tested. `attach_and_let_go` needs `--trust-io-uring` there, as a user would. |
| The package's and Kubernetes' tests name their engine | The same checks. So Podman, Docker and Kubernetes are **tested only with the pager,** and not with swap. |
| `waits_in_a_pod` shares its setup | The same sizes, total and last check. |
| The hostile donor: the honest one is paused for a second read | Changed after a failure, but as strict: the first read is kept, a forged page must still be noticed, and the second read must be right too. |
| A refused revival in the simulator breaks P1, where it aborted | As strict. The referee checks ended containers too, and forgives none of this. |
| The pager's repeats run alone again; the guard against huge pages is gone | No limit changed. The first follows a failure on time, and is how they ran before that day. |
| The package's check of dead loop devices | It follows the product, as `server_faults.sh` does. |

That reader's own changes were read by another:

| change | verdict |
|---|---|
| The audit and the soak take `--engine`, and the soak's lanes are threads | The audit keeps its limits and verdicts. Of the soak, only the constants were read. |
| `tests/machines` counts P5 from a volume's last sighting, not from the last before each sample | As strict, since names now include the volume's id. The old check [raised a false alarm](swap-engine-checked.md). |
| The new scenario `zones` spares the borrower's own zone | It had demanded more than is promised, and lost pages. Three zones are still lost in turn. |

## The sweep's timed test is an expected failure

**This is weaker:** CI no longer holds the 30 s on swept kernels, until [bug 380](test-schedule.md#guests-of-one-processor) is mended. The six cases still run, with the same scene and limits. Lateness, pages on local disk, too few swept
and a guest that runs out of time are excused. On crowded cores five of the six then failed so.

A second reader found that it excuses more. A run that ends early never checks the survivor's bytes or the kernel's warnings. Any hang counts as running out of time. "Not on donors" would match lost pages too,
and a sweep that frees nothing after a change of server would pass. A printed `Oops` was excused as well, and no longer is.

## A shortage under a small flood is an expected failure on v2

**This is weaker, and has had no second reader.** `test_a_shortage_under_a_flood_within_the_usual_limit_ends[v2]` passed five times and then ran out of its 240 s, on a crowded machine, with no line after
"the host has begun to swap" at 15 s. The cause is not known (bug 381). The case still runs unchanged; a hang or crash of its guest is excused, and a wrong verdict is not.

## Since ac820ce

A second reader, who wrote none of these changes, read each against its old form, up to 03bdda3. That reader ran none of them.

| change | verdict |
|---|---|
| The sweep's timed test excuses only a guest that takes over 240 s by the machine's clock | Stricter: the 30 s, the bytes and the kernel's log are held, and a hang fails. At first it excused falling behind too. Only a new, long case on a slower processor still does. |
| Its guests have a fixed speed | **Eased after failures,** since a busy machine no longer slows them. The reason holds: 8 ns is their speed on a quiet machine. Two tests that had no excuse got it too. |
| It forbids huge pages, and a new test has them | **Weaker** with huge pages: that case demands no swept page, where it demanded 2,000, and two of its six guests left CI. The reason, that the kernel discards whole clusters itself, holds. |
| "On donors" and "swept enough" in the sweep's other tests | As strict, since they still demand a status of 0. |
| Guests: qemu 10, `tsc=reliable`, no `HRTICK`, a larger kernel log | No limit changed, and each answers a cost of emulation. No guest now runs Linux 7 with its own scheduling. |
| Six guests at a time; five timed tests are `alone` | The same limits and scenes, under **less load from other tests.** Each is still in a stage of CI. |
| The small flood on v2 | Stricter: it must pass. |
| The flood that takes all memory has no case for a loop device | It follows the product: real hosts refuse loop devices, and modelled ones have no watchdog. |
| A container that fits grows by 58 MiB on v2, not 59 | **Eased by 1 MiB,** rightly: 59 could pass the 61 that are promised. Its room and its own swap are now checked too. |
| `gives_a_pod_its_limit_back` | It follows bug 975: the limit must return when the container ends, and the container must be able to grow. W8 still says that `swap off` gives every cgroup its own settings back. |
| The watchdog's unit tests | **The kill of a flood comes later,** and none comes without a stall, as bugs 820 to 822 need. Both sides are checked, and the guests' floods are unchanged. |
| Tests, scenarios and seeds of `disk_copy`; F27 | They went with the setting, whose refusal is tested. The referee lost an excuse for late reclaims. Other seeds draw as before. |
| F26 and `zones` | Stricter: the borrower's own zone is lost too, and its donors keep their room. |
| M11 | **A narrower promise:** from a third host, `forget` frees only that host's slabs. The old one contradicted X3. No test of it was eased. |
| The judge | Stricter in five ways, with no rule removed. |
| The pager's guests on 7.x, and Linux 6.18 for its other tests | Stricter on short discards, on a kernel that lacks the flaw. The product refuses 6.12, and that is tested. `attach_and_let_go` needs `--trust-io-uring`, as a user would. |
| The package's test: ublk for loop devices, on 7.x | Stricter: pages must outlive every process. **Weaker** in that the package is no longer installed on Debian 12's own kernel. Podman and Docker were checked there only with the pager, and now are with both engines. |
| Kubernetes' test takes an engine | The pager's checks are the same, but run only when asked for. Under swap, nothing stands for a container's own protection and borrow limit. |
| Moved fixtures, `lose_all_pages`, `signal_donors`, the timed wait's stop | The same. |
| A takeover's stall of 2 to 6 s is an expected failure (bug 932) | **Weaker: eased after failures, with no fix tried.** The reason holds, since the release stalls as long on crowded cores. The excuse now goes only as far as the guest was slow to fill its memory. A change that slowed both would still pass. |
| Bug 462's scene; a modelled host beside the host's own swap | Stricter: both must pass. |
| `watchdog_of` waits; the pager's refusals name Linux 6.18 | As strict. |
| A unit's next run has the limit of its edited file | Stricter in that. But no reload follows the agent's start now, so a drop-in that is left behind would pass. Both forms are of the same day. |
| Moved slabs: the test waits for the log, not for an empty old directory | **Weaker, as the product is:** copied files now stay behind. Every byte must still survive that directory's removal. |

## Later changes

| test | change | a second reader's verdict |
|---|---|---|
| `RemembersWhichCopiesAreDamaged`, `ATornSlabWithWrongBytesNeverCountsAsProtection` | They asserted bug 362 itself. | As strict for their property. That a slab which cannot be mended stays degraded went unchecked until `CannotBeMended` was added. |
| Five scenes of `open_bugs.sh` | Moved when their bugs were fixed. | As strict. |
| The pager's case in `test_daemon_reload.py` | Boots 7.x, since the pager refuses 6.12. | As strict. |
| `one_stripe` in `test_old_state.py` | Puts back a stripe that has changed ([why](bug-1033-a-kill-left-the-witnesses-behind.md)). | As strict. |

## Since 03bdda3

A second reader, who wrote none of these changes, read each against its old form, and ran none of them. Tests that were only added are left out.

| change | verdict |
|---|---|
| The judge, up to e2fe245b | Stricter. A reclaim no longer counts toward a loss, nor does a slow disk excuse one or a dropped slab. A program's promises hold again once it is whole. The last sweep may not stall, reclaims that nobody ordered are timed, and under 1 MiB left behind counts. |
| The judge counts unparked slabs toward a partial reclaim | **Slightly weaker,** after a false alarm. It goes by the fall in parked bytes, so parked slabs that are deleted between its two looks count too. Lending past the offer and the 2 s are judged as before. |
| `attacks.py`, `harness/debian.py` | The same checks. |
| `fleet.py`, Kubernetes' `checks.py` | Unchanged since 03bdda3. Read against ac820ce, they bear out the rows above. |
| The guest `lost_programs`, against the pager's scenario | **Smaller:** it has 4 programs for 36, and turns rseq off for bug 1068. At first it killed those that lived on, which hid a hang. Now they must end after a last check, as there. It adds the report's status, the kernel's log and a later job. |
| The package's test runs Podman, Docker and a service on swap too | Stricter. Docker's container is known by name. A container's own borrow limit is still checked only under the pager. |
| That test and `killed_service.sh` kill the child of the service's main process | As strict: that child is now the agent. In `killed_service.sh` a late successor is a failure, and no longer excused. |
| `test_run_signals.py` resets an ignored `SIGHUP` | As strict: under `nohup` one test could not pass, and the other could not fail. |
| Marks taken off: bugs 369, 801, 830, 1051, 1060, 1065, 1095, 1100, 1101, 1200 to 1203 and 1220 to 1222 | Stricter: each case must pass. Where a part is left, another case is expected to fail. |
| `holds_the_limit_through_one_large_fallocate` is an expected failure | **Weaker, as the product is:** the fix of bug 370 gave wrong bytes, and was undone. Only the peak is excused, after the bytes are checked. |
| `WriteGateTest`, for writes that give way to an ending | **It follows the product:** cgroup v1 no longer waits (bug 830), so that half is gone. No write may fail without a stuck ending, nor count as standing still in its first second. |
| `test_crowded_renewal.py` is replaced | Stricter: the pool's room is set, the pool may not fill, and it must pass. It watches up to the renewal's first outcome, where it watched for 40 s. |
| `inner_runaway.sh` | Stricter: the worker must die. For the larger one, the agent's log stands in for the kernel's count. |
| `call_waits_without_an_agent` is split in two | As strict. `thread_waits_for_its_rseq_area` at first passed any status but `SIGSEGV`'s, and now only its own kill or the failed call. |
| `stranded_scan.sh` waits while pages move, not for 60 s | **Eased** before it was first committed. A job that only crawls passes, within the guest's 600 s. One that stands still does not. |
| `test_rack_and_host.py` waits for a write to the third rack, not a lease | Stricter, since it must pass. The time before that rack is found has an expected failure; that between its lease and the first write has no case. |
| `test_local_disk.py` looks only at slab files; `test_forget.py` starts a device first; `changed_socket.sh`, `owners_drop_in.sh`, `hung_disk.sh` | The first two are as strict: an empty note, or the donor's own address, would have satisfied them. The others check more. |
| Two scenes of `late_shutdown.sh` are expected failures, and a third is gone | **Weaker, as the product is:** the fix of bug 1080 took pages from a running job (bug 1231), and was undone. The third showed what that fix had left. A new scene must pass. |
| The mock `systemctl` of `handling.sh` and `failed_swap_off.sh` does not record `show` | As strict: what is set is still checked. |
| `AContainerWaitsForAsLongAsItHasPagesThatCouldLeave` | **It follows the product:** the kill now needs pages that the kernel counts as unevictable. Both sides are checked. Bug 1063's scene is an expected failure again, as it was at e2fe245b. |
| `calls_wait_when_swap_is_full` first removes the hog's cgroup | The scene is set up differently, and its checks are the same. |

`test_a_copy_that_the_first_release_left_is_refused` failed once in a whole run: the agent saw the folder gone before the copy was back, and so the volume was refused for that reason. Nothing was served.
The agent is now paused for that moment. The test demands the same refusal as before.

`containers_stay_paged` failed once in a whole run: it paused the donors again before three of the four areas had heard from them, so `swap off` rightly refused before the `swapoff` in which it was to be killed.
The scene now waits until every page is within reach. It makes the same checks.

That left a second race, which `swap_off_is_killed` and `late_pages_are_not_lost` share: `swap off` has about 3 s from the donors' pause until pages are marked as out of reach, and then rightly begins no `swapoff`.
`await_swapoff` now keeps the mark away until the `swapoff` has begun, as it is away when the command comes first. With `swap off` delayed by 6 s, all three scenes failed before and pass now. Their checks are the same.

The scene of bug 1140 fills 1.5 MiB of shared memory, not 6. The pager could take that for a burst and attach before the fork, which the scene's own userfaultfd then held for good.
That was seen in a like scene, once in about eight runs. The checks are the same, and ac820ce still fails them.

## Since 9f54327b

By a second reader, who wrote none of the changes but the upper bound in the second row. Other readers had found the two mends before those as strict.

| test | change | verdict |
|---|---|---|
| `programs_that_burst_and_fork_finish` (Kubernetes) | A late pod was to be an expected failure of bug 1186, for up to 900 s in place of 300 | **Weaker,** so the change was undone. |
| `test_crowded_beside_other_slabs` | Degraded bytes need only reach the makeshift bytes that are not on disk | **Was weaker:** copies that had spread but stayed degraded passed. The upper bound is back. Now looser only by the bytes on disk. |
| `one_read_into_huge_pages` (bug 1247) | One reader of 300 MiB, five times, and a bound of 24 MiB, for six of 90 and 40 | Stricter in its bound, but another workload: it no longer has readers side by side. Still an expected failure. Read, not run. |
| `deep_polling_ring_ends` (bug 443) | Replaced by `test_polling_ring_rereads` | Another measure: what is read anew, not time. It is surer, and verifies the data. But a crawl without rereads now passes if it ends in 500 s. Still an expected failure. Read, not run. |
| `slow_fork.cc` | 1.5 MiB of shared memory, not 6 | As strict, though a change of workload. In a guest, ac820ce read zeros (1 of 1), and so did 9f54327b with `UNMAP` (2 of 2). It avoids, and does not mend, the hang of a fork that a second userfaultfd holds. |
| `await_swapoff`, in three scenes | Removes the mark `unreachable` until the `swapoff` has begun | As strict: no check or wait has changed. It does tamper with the server's state, and may remove a mark just after the `swapoff` has begun. The refusal is still checked by the first half of `containers_stay_paged`. |
| The stand-in for `systemctl` in `failed_swap_off.sh` | Answers `show` for `FragmentPath`, not `cat` | As strict. As before, the file holds the limits that were recorded, so the scene cannot tell whether it was read. |
| `signals` in `swap_engine.py` | Also runs a program that pages | Every check is kept. The signals still go to commands that are too small to page, so this shows nothing new about them. |
| `unparking` in `kept_slabs.py` | Counts repairs too | Stricter. |
| `test_slow_fork.py`, `test_spreading_at_the_borrow_limit`, `test_loan_past_swap_size` | Expected failures must now pass; new cases | Stricter. What is left of bugs 1251 and 1244 has new expected failures, each for its own symptom. |
| `test_safe_pages.py`, unit tests, `.ci/run`, `scripts/run-tests` | Additions only | Stricter. |

`test_loan_past_own_limits` failed in 4 runs of 11, so bug 1193 is open again and the test is an expected failure. It is weaker, as the product is, and excuses less than 10 MB. No second reader has seen that.

## Since 2642cefe

By a reader who made none of the changes, from the diffs. The deleted files of `tests/pager` were judged by their tests' names and by what is said to replace them,
not line by line. Only the three restored tests and the referee's trial were run. No planted bug of the simulator or the audit was changed, and no seed of the simulator or the soak.

### Weaker, and put back

| test | what it had lost | now |
|---|---|---|
| `swap/test_program_hazards` | On cgroup v1, 19 hazards that had passed with rseq ran without it, and any `ENOMEM` or `EFAULT` was excused as bug 1351. A lost page gives `EFAULT` too. | Those 19, `one_large_populate` and `one_large_read` have rseq and no excuse: 4 runs of 4 passed, on two cores. No hazard is excused if its host has lost a page. |
| `test_all_that_a_slow_disk_allows_is_back_in_time_with_no_donor` | It no longer waited until nine tenths of the offer was lent. | It does: 4 of 4 passed. |
| `test_a_herd_spreads_...` | All three cases ran with no reserve for repairs, after the one at 90% had put 0.6% on disk. | The one at 25% has the default reserve again: 1 of 1 passed. The others need the last tenth of the pool. |

### Weaker, and left so

| test | change | verdict |
|---|---|---|
| The other hazards on cgroup v1 | No rseq (bug 440), and the excuse of bug 1351 | **Wider than the bug,** which was seen only in `flood_by_populate`, and in no hazard of one CI run. They ran only under `long` on swap, but with no excuse. A wrong byte still fails. On v2, with no excuse, CI runs about 15. |
| `test_a_server_outlasts_sockets_that_fill_its_limit` | It passed under the pager, and is now an expected failure. | The product is weaker (bug 1350). Only the adviser's own message for that kill is excused. |
| The audit, with programs | The swap server is paused, and pages are lost, only in a guest. | Forced by the machine's one swap. The guest checks bytes and `SIGBUS` but no deadline, and has one program, not two. Of the four clusters that share a disk, one has programs; that test was not run. |
| The audit's last check of P5 | Changed after it failed: if swap holds no more pages than others have written since, it runs `swap off` first. | The old check was wrong where something else writes to swap, and is unchanged elsewhere. **On such a machine it no longer sees empty slabs that an area keeps.** `freed_programs` and `test_dead_pages` bound what is stored. |
| `neighbours_are_spared_before_the_loss_is_known` | None, but merging is off by the time it looks. | It no longer shows what its name says. That promise was given up on purpose (bug 363), and no setting makes it. |
| Loans on a slowed disk | Two tests became one. | It has two containers; one and four are no longer tried. |
| `spilling`, `test_containers`, `test_blocked_log`, `test_the_report_adds_up`, `test_totals` | 48 MiB must be out, not 64, and 56 in the report. Under runc the limit is 64 MiB, not 96. Two tests of totals no longer ask that pages left. | Looser only in proving that pages were out. |
| `test_a_hosts_totals_are_true_...` | Waits for pages are bounded, not matched. | The report has none under swap. Page-ins now match the kernel's count exactly. |
| Opting out, immunity to the OOM killer, a loan beside locked memory, past a container's own limit or with a rewritten limit | The pager's tests of these ran in CI. | Their equals on swap run only under `make test-long`. |
| Hazards and real programs | Limits of 16 MiB, not 48; none under `attach` or a sanitizer; compaction for 20 s, not 150; each fault meets one real program, not two. | Less is tried. |

### Changed with the design

| test | change | verdict |
|---|---|---|
| `Referee::is_as_whole_as_can_be`, `VolumeModel` | Crowded pages may stay degraded if no rack that they lack has room. What counts as room was narrowed twice, after seeds failed. | As strict: before, the volume judged that itself and showed zero. A volume that was made never to spread fails seeds 33 and 165, the first in each 150. `check_spread` is new. |
| `test_rack_and_host`, `test_crowded_beside_other_slabs`, `test_crowding_in_place`, `Crowded.*` | Crowded pages are degraded at once (1203, 1222). | Stricter, and two expected failures are gone. |
| `test_one_zone_left`, `OwnZone.*` | The write waits (982). | Stricter. The old ones demanded the bug. |
| `FullDisks`, `LastCopiesParked`, `UnsavedLimit`, `quota_test`, `test_waiting_requests`, `tests/security`, `unparking`, both tests of renewals, `test_a_donor_makes_way_...` | `reserve_percent = 0` | Unchanged, under the setting that still fills a pool (1370). But no renewal or attack meets a full pool with the default. |
| `test_forget`, `forgetting`, `test_donors_gaps` | `forget` runs on each donor, and no address is trusted (814). | Stricter. A donor now leaves it to the command to refuse a host of which another volume talks. |
| `test_old_state`, `test_moved_disk`, `test_local_disk`, `LastingState.*` | State needs its witness, and folders are pinned (801, 803). | Stricter, and two expected failures are gone. The tests of rescuing deleted files went with that. |
| `test_replaced_donor`, `mismatch_test`, `other_protocols`, `wire.py`, the fuzzers, the nemesis | Protocol 6, and hosts' keys | As strict or stricter. Protocol 5 keeps its fingerprint, and the test of protocol 4 has its equal in `test_older_version`. |
| `tests/{operations,soak,promises,machines,package,kubernetes}`, the rest of the audit | They run on swap. | As strict, with the same limits. Only the pager's cases went. The soak gains the seven hazards that it left out, or their opposites. |
| `tests/programs` | No refusal is accepted, and more of them prove that pages were out. | Stricter. `children_end_during_stops` went because it fails with no paging at all. |
| The ported `test_{run,run_signals,totals,discovery,doctor,pods,attach,containers,local_loans,blocked_log}` | The pager's cases went. | As strict, but for the rows above. |
| `ScanEvictionTest` | Replaced by `EvictionTest`, with the policy | Two of three keep their bounds, on a model of regions. `NothingIsEvictedWhileThereIsRoom` has no equal for a limit that is lifted; a job at 98% is now tried on the real kernel. `test_read_ahead` is in `test_policy`, unchanged. |
| `push_out` and about ten hazards | After one failed to get its page out, they also press with pages that the policy cannot see. | As strict: only the set-up changed, and it must still succeed. It does show that the policy can leave a cold page in for good. `memory_grows_by_*` asks for more pages out, but not for given ones. |
| `test_a_sound_host_passes` | 3.6 GiB of room, not 4.0 | As strict: the rest is the reserve. |
| `other_socket.sh` | One drain in the log, not two | As strict: the service now stops once. |
| `vm.py`, `loop_device_test`, `seal_test`, `test_slow_disk`, `test_metrics`, the alerts' test, `test_hostile_donor` | They follow the code. | As strict. |

### Gone with their mechanism

| tests | verdict |
|---|---|
| The other files of `tests/pager`, its preloads and attacks, and about 65 hazards | They tested the helper thread, ptrace stops, the watchdog, the reserve and the refusals. What a program can meet runs under swap, as 357 hazards. |
| `tests/unit/pager`, `cpus_test`, `DirectReader*`, `DemandOverlapTest`, one test of `OneSlowDisk` | Their classes are gone. `Cgroup`, `OomShield` and the delay of a read keep their tests. |
| Two tests of a change of engine, and those of `disk_board` | The settings are refused, which `test_upgrade_from_the_pager` checks. |

### The promises

| rows | verdict |
|---|---|
| B5, F4, F14, F19, G3, G8 to G10, G12, G14, G15, G17 to G19, M18, X4, X5 | Each now reads as its equal under swap already did, or names no pager. The changelog lists what went with the pager. |
| M11 | Narrower, as bug 814 needs, and in the changelog. |
| F5, F28 | Pages stay degraded while a rack that they need has no room (1203, 1222). In the changelog. |
| F27, F37 | F37 and half of F27 described `disk_copy`, which was already refused. |
| W15 | Twelve threads, not nine, for the new policy. In the changelog. |
| B4, B5, F19, G7, W1, W2, W6 | The promises stand, and their checks now name open bugs or a limit of kernels before 6.15. |
| B1, B2, F21, F26, G2, G4, G20, M7 | Stronger. |
| The page's own rule | "No row is ever weakened" became "only together with the changelog". |

Two later changes, read by a model that did not make them:

| test | change | verdict |
|---|---|---|
| `device/test_recoding`, `although_they_have_filled_the_other_donors` | It failed once, 0.13 s after the donor's silence: it probably found no copies before the first were written, and so did not wait. It now waits for them first. | At least as strict. The pause is slightly longer. |
| `EvictionTest.ALoopOverSharedMemoryMissesAsLittle` | New. | The others get the same samples as before. |

## Since 5f660645

By a reader who made none of the changes, from the diffs of `tests` and `sim` up to 259a62a9. Nothing was run, so a `long` test that is now expected to pass is not thereby shown to.
No planted bug and no seed of the simulator, the audit or the soak was changed.

### Bug 932

After `swap/test_server_faults` had failed once on NBD, each kill was put off by 1.2 s. That was weaker: one kill could fall before NBD had resent the last one's requests, where 2, 6 or 100 and an upgrade could. It was undone.
The kills and their timing are now the old ones, and on NBD a wait that spans a kill is cut there. **That is as strict for R2,** which bounds each kill's stall, and the old test had meant to keep them apart too.
It no longer sees that two kills in a row can hold one page for up to 4 s. The cause of the failure was inferred, not reproduced.

### Weaker

| test | change | verdict |
|---|---|---|
| `test_a_drain_waits_rather_than_give_up_a_copy[3]`, `Drain.Waits...` | With three copies the second drain had to wait. Now only the last does. | **Drains can leave two copies of three,** one on local disk. M2 was reworded for that, and the changelog says so. |
| `test_a_trial_cluster_pages_no_bystander` on v2 | It passed, and is now an expected failure (991). | The product is weaker, and the changelog says so. The excuse is any page-out on the host, not the bystander's. |
| `finishes_a_call_when_swap_is_full`, `waiting_job_keeps_to_its_limit` | They passed beside an agent, the first in CI. They are `long` expected failures (365, 838). | The product is weaker without freezing, and the changelog says so. Each excuses only its symptom. 838 no longer runs on 7.x. |
| `waits_while_swap_size_is_used_up`, for `waits_in_a_pod` | One growing thread, for 10 s. | It does not show that a container within its allowance is never killed for a full swap. In the end it is (1064). |
| `is_killed_past_its_allowance_beside_a_paused_agent` | A new expected failure (1470). | It excuses only the crawl. |
| `test_two_sparse_stripes_...`, `Merger.*` | The pool has twice the room, half of it a reserve. Bug 1150's case then passes. | **The scene changed, not the outcome of the old one.** Copies in a full pool with no reserve are no longer merged, which had worked once the donor was back. The bug stays listed, with no test, as does what is left of 1253. |
| Codes in full pools: `test_repair_in_a_full_pool`, `test_one_empty_donor`, `test_damage_in_a_full_pool`, `test_two_spoilt_holders`, `test_recoding`, `FullPool.*`, `Recoding.*` | Each donor has a reserve, in four of them 20% or 50% and not the default 10%. Pools under ten slabs a donor are no longer tried. | Repair in place went on purpose. Without a reserve a code stays degraded, as `ATornSlab...` now expects. Copies run as before. |
| `RemembersWhichCopiesAreDamaged` | A damaged copy beside a full local disk had to be mended in 10 s. It now has to stay degraded until there is room. | The product is weaker, as above. The test is stricter about what a revival remembers. |
| The referee's `has_room_to_spread`, `Crowded.*` | A crowded code is excused unless as many racks have room as it is wide. It was one rack. | Wider for codes, for the same reason; narrower for copies that stand in for one. |
| `CannotBeMended`, three copies whose writes are lost | Removed. | A repaired copy that a witness vouches for is not read back, so a donor that drops its writes counts as whole until it is read or scrubbed. |
| Kubernetes: `OOMKilled` | The test keeps a second process in the cgroup. | The reason is not shown for a container with one process. The kernel's log and the status are. |
| `package/guest.sh`, Kubernetes | 16 or 24 MiB over a limit of 64 or 96, not 64 over 256. Pages are read back after each group of events, and in a few checks not at all. | Less is tried. Neither runs in CI. |

### Relied on, and now untested

| what | its old test |
|---|---|
| A local loan to a container with a resident size, and a limit that is changed during a loan. Every loan that is tested is to a job of `run`. | `test_pods`, `limit_raised_during_a_loan`, `a_whole_class_is_paged` |
| A real runtime sizes its heap from the total in a container. Only the files that it would read are checked. | `test_totals[hook]` |
| A job of `run` on v2 follows a limit that is written to its cgroup. The changelog does not say that it has stopped. | `reads_its_limit_and_follows_its_owner` |
| With `compressed_tier`, locked memory or a lower limit gets nobody killed. | `test_compressed_tier`, `undrained_tier` |
| A job that waits in a full swap can handle `SIGTERM`. | `waiting_job_can_handle_sigterm` |
| A pod's container restarts and is paged, also beside files that the last one left. A pod's names in the status and the metrics are checked only outside CI. | `a_kill_is_explained`, `test_pods` |
| The kernel's limits 1020 and 1021, which the manual still lists. | `test_open_bugs` |

An agent that restarts with its slabs still in memory is the new default, but the simulator's chaos, the audit and the soak all restart it without them, as before.
Only `lasting_slabs_test`, `test_lasting_slabs` and one scene of the package are written for that.

Three promises had changed with no word in the changelog, which now has them. W6: on v2 a container is paged from a sixteenth under its limit, so W15's 98% is shown only for `run`.
G16 no longer says that one which cannot be paged fails to start, and a pod that starts while the plugin is away has no allowance. G17: a container can crawl instead of being killed (1470).

### Gone with their mechanism

The tests of the adviser's policy, the guard and its shield, freezing, kill notices, the managed compressed tier, the watch on `fallocate`, the fence on v2, discovery's guesses, the hook,
the edit of containerd's configuration, and raised limits and their drop-ins. With them went those of a wait at a container's own two limits, of resident sizes on v1, of mixed slab sizes, and of the hurry for a lost primary.
The changelog has each that users can see. That limits stay their owners' is held by both `owners_limits.sh`, `test_upgrade` and `nri_test`.

### As strict, or stricter

| tests | verdict |
|---|---|
| `test_scenes`, `test_service`, `test_paged_containers`, `test_jobs_in_guests` | Moved, with the same outcomes demanded. Containers opt in by `attach` or an allowance, and owners close the cgroups that the fence closed. |
| Bugs 198, 842, 1066, 1080, 1244, 1283, 1314, 1315 and 1350 | No longer excused. 842's pool has ten slabs a donor, not eight, and so a reserve. 1080 is still among the known issues, so either that row or its two `long` tests are wrong. |
| `Host.restart`, `TestCluster::stop` and their like; `uncached_bytes`; `test_small_pages` | They follow slabs into shared memory, and test what they did. |
| The gate's slice, `EveryDonorKilled`, `shows_a_stalled_page_in`, the protocol's fingerprints, `DirectDisk.*`, `LastCopy.IsRepairedAtTheSetRate` | As strict or stricter. The last allows for the new 3 s before a repair. |

`what_has_not_opted_in_is_never_paged` once lost its small process to a second OOM kill, with no swap allowed. That process is now exempt from the kernel's killer, and the scene checks
`memory.max`, `memory.oom.group` and the kernel's count of kills directly. A second reader asked for more than the group's check; the scene would still miss the host's watchdog choosing that process.

`test_priorities` is new, and has moved to the long suite unchanged. It passed twice, and ran out of its 240 s once, beside three builds (bug 1541).

The simulated loss of a zone may take 900 s of real time, not 300. With 4+2 it takes over 200 s on a 2.8 GHz Xeon, at 5f660645 too, mostly in the simulator's resending on cut connections. What it asserts is unchanged. This had no second reader.

`test_random_steps_match_the_model` is taken to hang after 420 s, not 120. With one thread, beside 47 other jobs on ten slow cores, it took 92 s, 118 s and once over 120. Its steps and checks are unchanged.
Whether the server's ordinary priority has slowed it there was not measured. This had no second reader.

The guest of `test_the_queues_hold_64_mib_at_most` gets 900 s, not 240. It ran out of time in two runs of three on slow processors, the last time after the bound had held, and is about as slow at 5f660645. This had no second reader.

## Since 91c9fce4

By a model that made none of the changes, from the diffs of `tests`, `sim`, the schedule and the promises up to 0a9300f6. The verdicts come from reading, but for [what was run](#what-was-run-for-these-verdicts).
No seed was changed by hand. The audit and the soak have new faults, so their old seeds draw other schedules.

### Weaker, and left so

| test | change | verdict |
|---|---|---|
| `FullDisks.NoPageIsLostWhenSlabsComeAndGoUnderLoad`, 4+2 with an `unsaved_limit` | It passed, and now skips for bug 1012. | **Its last write waits for good.** The scene is the old one up to that write, and only that is excused, in a pool that copies have filled. Pages are then read back after the volume has been given local disk. The bug is old: 20 of 400 seeds met it before, and 25 after. |
| `UnsavedLimit.IsLeftByAVolumeThatKeepsRewriting...` | After it had failed, it was given 1 s more. | **The product is weaker** (bug 2211): the old timing passed with 20 seeds of 20, and then failed with all. That timing is back as `IsLeftAtOnce...`, which skips from five slabs written and fails from six. |
| `TwoHolders.TheNextDonorSavesWhatTheLastHadNot` | After it had failed, its kill was put off by 2 s. | **A kill straight after a write now leaves saved blocks counted as unsaved,** by design, and this test no longer tries one. With the old timing the reclaim and the reads still passed. `EveryDonorKilled` and the simulator kill under load. |
| The referee's P3, from seed 2,000,000,000 | A reclaim may be late on a host that has restarted and has more unsaved than its limit. | The product is weaker (bug 2247), and the fault model says so. The restart need not be recent. The older seeds excuse nothing new. |
| `test_the_policy_chooses_what_leaves` | The job grew to 144 MiB. It now goes on, more slowly and up to four times as far, until six joins. | The bound of 8 MiB is the same, but no longer shows that the agent keeps up. That `never` makes no joins is new. |
| `test_cold_regions_leave_as_huge_pages_...` | It skips its bound if the agent says that joins are off. | It takes the agent's word. Guests demand joins of known kernels. |
| `test_two_hosts_...`, `lends_while_both_are_short` | Both must lend before they run short, and their shortages must overlap. | The overlap is stricter. Nothing shows that a host still lends during its shortage, which nothing promises. |
| `test_added_zone`, `test_late_reclaim`, `test_bad_input`, `test_copies_at_the_borrow_limit` | Their set-ups also accept 8 s without a change (bug 2300). | They would no longer notice a spare slab that stays. What they are named for is demanded as before. |
| `test_idle_processes_use_under_a_hundredth_of_a_core` | After one failure it runs alone. | The bound is the same. The cause is not known, and may be the agent's cost beside many new cgroups. |

### Weaker, and put back

| test | what had been done | now |
|---|---|---|
| `FullDisks`, as above | It was given local disk and 10 s more before any check, and skipped whether or not a write waited. | As above. |
| The referee's P3 | The excuse asked for no restart. | It does. |
| `hot_file_gets_the_margin_...`, `test_cold_regions_...` | They passed where they excused something. | An expected failure (2015), and a skip. |
| The hostile donor | Its made-up slabs had moved out of the range that a volume now keeps. | A second test has the old range. |
| `SeatRefill`'s new tests of a spoilt witness | They passed if the repair never ended. | `WitnessedRefill` demands that the damage is found. |

### Changed with the design

| tests | verdict |
|---|---|
| `test_all_holders_leave_under_writes_...`, `test_one_heir_takes_a_thousand_slabs_...` | Removed: agents refuse the holders' custody, which a new test demands. It is now tested only in simulation. |
| `BusyRegionsAreJoinedOnlyWhenThatIsAllowed` | Gone with the joins of busy regions. |
| `PodGrants`, `ShowsATotal`, Kubernetes' checks | Larger allowances for a total, and no pods' names on the metrics port. The changed Kubernetes checks were not run. |
| `lets_go`, the gate's unprotected trials | A cgroup with unlimited swap now gets a margin (2019). The first demands it. The gate's control had lived by it once, and now keeps the agent away; it must still be killed. |
| `test_disk_floor` | It sets no reserve, since that now applies to the disk too. Its checks are the same. |
| `action_test`'s drains | They take local disk only once donors have stayed short. Both cases are tried. |
| `remove_cgroup_while_writes_wait` | It removes the cgroup itself, since the agent now reclaims first. The bounds are the same. |
| W8 | Its exception is narrower. |

### As strict, or stricter

| tests | verdict |
|---|---|
| `CannotBeMended` with three copies whose writes are lost; bug 367 | The first is back. The second is no longer excused, and what is left of it has an expected failure. |
| `upgrade.sh`, `test_stuck_endings`, `DirectDisk.KeepsItsBuffer...`, `clock_lost.patch` | More checks, or the same ones made exact. |
| The guests' `fail` and `await`, and the schedule | A failure in a background job now ends the guest. No deadline is longer, and no stage has gone. |
| The simulator, the audit and the soak | They now restart agents beside their memory, and one more bug is planted. |

Each new expected failure names its bug. Those of 2044 and 2045 excuse any late repair in their scenes, and that of 2252 any timeout, also in its set-up.

### What was run for these verdicts

The old bodies of the three unit tests at the top, at 91c9fce4 and at 3dc0cad9; the first two with many seeds. The 75 seeds with restarts, with a restart demanded for the excuse.
On three busy cores, at 3dc0cad9, 66 new or changed tests of real processes passed seven times of seven, and 15 new guests three of three. At 765bf506, 45 tests passed once. No `long` test was run.

### The last two

Another model that made neither change judged these by reading. [Bug 2300](bug-2300-tests-that-failed-now-and-then.md) has the causes.

| test | verdict |
|---|---|
| The hazard `move_cold_pages_with_own_userfaultfd` | The old one was wrong, and the new one is stricter: it checks both ranges whole. A call that moves nothing passes, as before. |
| The last check of `make test-package` | The old one was wrong. The new wait is bounded, but would not notice an agent that crashed once and was started again. |
