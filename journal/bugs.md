# The bugs

One file for each: how it showed, its cause, the fix, what that cost, and its tests. An outside review of b583d3d found 1 to 62, and
testers the rest, many by [attacking the fixes](attacks.md). [The known issues](../docs/known-issues.md) say how to avoid those that are open. Bugs 1530 and 1541 have only their rows there.

## Not wholly fixed

| | | what first showed |
|---|---|---|
| [57](bug-57-missed-release-message.md) | partly fixed | A dead container's slabs stayed for an hour if its one release message was missed |
| [58](bug-58-local-loan-is-late.md) | partly fixed | A local loan was not back in 2 s |
| [140](bug-140-audit-misses-its-time.md) | open | Programs that keep rewriting their memory outlast the audit's 180 s |
| [169](bug-169-own-swap-on-the-device.md) | partly fixed | A host's own swap on `spillway device` can deadlock |
| [179](bug-179-run-swallows-signals.md) | partly fixed | `run` swallowed a hangup and an inherited alarm, and doubles a signal that is sent to its group |
| [198](bug-198-rolled-back-disk-keeps-the-dead.md) | partly fixed | A donor's disk that was rolled back brought back a dead volume's slabs, and its drain never ended |
| [207](bug-207-late-repairs.md) | partly fixed | A repair can take over 30 s |
| [272](bug-272-loan-on-crowded-cores.md) | open | A local loan is late on crowded cores |
| [346](bug-346-full-device-refused-writes.md) | partly fixed | In a full pool, `spillway device` refused writes |
| [360](bug-360-dead-pages-without-a-sweep.md) | partly fixed | On a kernel that cannot be swept, dead pages stay on donors |
| [365](bug-365-calls-fail-when-swap-is-full.md) | partly fixed | On cgroup v1, system calls fail when swap is full |
| [367](bug-367-attach-leaves-pages-in-swap.md) | partly fixed | `attach` lets go while pages are still in swap |
| [380](bug-380-one-slow-processor.md) | partly fixed | Donors fell behind on a host with one slow processor |
| [410](bug-410-long-waits-amid-kills.md) | probably fixed | On Linux 7.3, a few pages waited over 2 s during a hundred kills of the server. Read-ahead passed `memory.high`, for which the kernel puts a program to sleep for up to 2 s. One run has passed since |
| [440](bug-440-bursting-threads-get-sigsegv.md) | open | On cgroup v1, threads that burst at a small limit can get `SIGSEGV` |
| [444](bug-444-dead-pages-beside-a-busy-survivor.md) | open | On a busy host that cannot be swept, dead pages stayed over 30 s beside a small survivor |
| [460](bug-460-renewal-passed-the-limit.md) | partly fixed | On cgroup v2, a renewal takes containers past their limits |
| [838](bug-838-waiting-container-grows.md) | partly fixed | A waiting container grows far past its limit |
| [839](bug-839-small-fallocates.md) | partly fixed | Small `fallocate`s voided the limit |
| [840](bug-840-own-dead-pages-fill-the-pool.md) | partly fixed | A running job's dead pages fill the pool |
| [843](bug-843-revival-beside-a-hung-disk.md) | partly fixed | A volume could not be revived while its local disk hung |
| [932](bug-932-slow-takeover.md) | open | On slow processors, a takeover stalls pages for over 2 s |
| [991](bug-991-modelled-swap-paged-bystanders.md) | partly fixed | A trial cluster paged programs that had not opted in |
| [1012](bug-1012-last-slabs-stay-unused.md) | partly fixed | A coded volume's writes wait beside its donors' last slabs |
| [1040](bug-1040-exec-reload-fails.md) | open | A service that has a job of `run` inside it cannot start further commands |
| [1051](bug-1051-server-beside-a-hung-disk.md) | partly fixed | A swap server whose local disk hangs can be neither replaced nor stopped |
| [1063](bug-1063-pinned-memory-waits-for-ever.md) | open | Under the swap engine, a container that pins more than its limit waits for ever |
| [1064](bug-1064-one-container-takes-all-swap.md) | open | One container can take all of the host's swap, and its neighbours wait |
| [1065](bug-1065-loans-outlast-the-agent.md) | partly fixed | Under the swap engine, an agent that stops does not call its loans |
| [1067](bug-1067-no-disk-and-a-paused-borrower.md) | open | A donor with no disk gets no memory back from a paused borrower |
| [1080](bug-1080-shutdown-tries-swap-off-once.md) | partly fixed | A shutdown whose `swap off` is refused stalls for over seven minutes |
| [1151](bug-1151-spare-slab-on-a-frozen-disk.md) | open | A revived volume's reads wait for a frozen disk |
| [1186](bug-1186-kubernetes-check-stalls.md) | open | `make test-kubernetes` fails at its programs that burst and fork |
| [1201](bug-1201-a-stranded-scan-stops-other-jobs.md) | partly fixed | One job's reads of unreachable pages stop every job's paging |
| [1247](bug-1247-one-read-into-huge-pages.md) | open | On cgroup v2, large reads into huge pages take a job far past its limit |
| [1300](bug-1300-spreading-takes-the-room-for-page-outs.md) | open | Spreading takes the only room that page-outs could use |
| [1331](bug-1331-a-stalling-donor-slows-reads.md) | open | On a busy host, a donor that stalls slows reads more than promised |
| [1332](bug-1332-reads-leave-the-rack.md) | open | Under the swap engine, more reads can leave the rack than promised |
| [1351](bug-1351-calls-fail-in-a-burst.md) | open | On cgroup v1, a call can fail while other threads burst at a small limit |
| [1372](bug-1372-overloaded-disks-do-extra-work.md) | open | When all donors' disks are overloaded, each page is written five times |
| [1373](bug-1373-fair-share-leaves-pages-degraded.md) | partly fixed | The fair share leaves a volume degraded, with no fault at all |
| [1150](bug-1150-two-stripes-held-each-others-room.md) | partly fixed | Two degraded stripes held the room for each other's repair |
| [1253](bug-1253-repair-stays-past-the-borrow-limit.md) | partly fixed | A repair onto larger slabs stays past the borrow limit |
| [1374](bug-1374-repair-strands-the-free-room.md) | open | A repair in place strands the free room on one donor |
| [1410](bug-1410-writes-take-every-tag.md) | open | On Linux 6.1, waiting writes can take every tag |
| [1421](bug-1421-a-downgrade-leaves-pinned-folders.md) | open | After a downgrade, a volume's folder on local disk cannot be removed |
| [1424](bug-1424-page-outs-still-take-room.md) | open | In a full pool, waiting page-outs still take room that degraded pages need |
| [1470](bug-1470-no-kill-without-an-agent.md) | open | A container that can page no more crawls while the agent is paused or away |
| [1510](bug-1510-lasting-slabs-wait-for-a-hung-disk.md) | open | An agent that starts beside a hung disk serves none of the slabs in memory |
| [1472](bug-1472-strict-overcommit-comes-late.md) | partly fixed | Under strict overcommit, swap that a program may not use gets it killed |
| [1474](bug-1474-failed-writes-can-kill-a-neighbour.md) | open | The writes that are failed for a killed process can get a neighbour killed |
| [1880](bug-1880-margin-over-an-owners-write.md) | open | The margin can overwrite a `memory.high` that its owner writes in the same instant |
| [2003](bug-2003-another-directory-loses-parked-slabs.md) | partly fixed | A restart with another `disk_directory` loses parked slabs |
| [2014](bug-2014-joins-make-io-uring-refuse-buffers.md) | partly fixed | After joins, io_uring refused 64 KiB of buffers |
| [2015](bug-2015-a-burst-fills-the-allowance.md) | partly fixed | A burst used up a small allowance, and the job was killed within its total |
| [2016](bug-2016-a-fork-fills-the-allowance.md) | partly fixed | A child's reads used up the allowance, and the job was killed within its total |
| [2017](bug-2017-a-reload-undoes-attach.md) | open | `systemctl daemon-reload` undoes `attach` |
| [2019](bug-2019-unlimited-swap-is-not-watched.md) | partly fixed | A container with unlimited swap was paged, but never seen |
| [2020](bug-2020-thrashing-under-the-margin.md) | partly fixed | The margin was never lifted from a container that thrashed just under it |
| [2021](bug-2021-a-renewal-freezes-a-process.md) | open | A renewal freezes whole processes, and nothing says so |
| [2022](bug-2022-a-renewal-reads-an-ended-job.md) | open | A renewal reads an ended job's pages back |
| [2023](bug-2023-a-restart-in-a-renewal-refuses-jobs.md) | open | After a restart of the agent during a renewal, new jobs are refused |
| [2028](bug-2028-going-back-kills-paged-containers.md) | open | Going back to 2642cefe gets paged containers killed |
| [2030](bug-2030-populated-windows-lift-the-limit.md) | partly fixed | A job that filled a memfd through populated windows had its limit lifted |
| [2032](bug-2032-su-escapes-run.md) | open | A job that `su` starts escapes `run` |
| [2034](bug-2034-a-reload-opts-a-container-in.md) | open | After a reload of systemd, a container that opted out is paged |
| [2039](bug-2039-a-program-reads-the-margin.md) | open | A program that reads `memory.high` sees 15/16 of its limit |
| [2040](bug-2040-a-late-earlyoom-never-acts.md) | open | An earlyoom that starts after swap is on never acts |
| [2043](bug-2043-a-slow-heir-throws-copies-away.md) | open | A slow heir's copies are thrown away, over and over |
| [2044](bug-2044-donors-that-cannot-meet.md) | open | If donors cannot call each other, the borrower's own repair has to wait |
| [2045](bug-2045-page-outs-use-up-the-reserve.md) | open | Waiting page-outs use up the reserve |
| [2047](bug-2047-one-donor-sets-the-pace.md) | open | When one donor alone has room, every host crawls behind its disk |
| [2050](bug-2050-a-large-reclaim-without-huge-pages.md) | open | Without huge pages, a reclaim of 38 GiB can be late |
| [2101](bug-2101-heirs-ignore-the-borrowers-rack.md) | open | Repairs and drains move copies out of the borrower's rack |
| [2105](bug-2105-last-copies-ignore-the-repair-rate.md) | open | With two copies, a repair crosses the links flat out |
| [2118](bug-2118-pages-stay-on-local-disk.md) | open | Pages stay on local disk beside an empty donor |
| [2123](bug-2123-total-blocks-a-higher-limit-on-v1.md) | open | On cgroup v1, `attach --total` makes the kernel refuse the owner's higher limit |
| [2129](bug-2129-takeover-without-io-uring.md) | partly fixed | Once io_uring was disabled, the next upgrade stopped all paging |
| [2142](bug-2142-a-changed-socket-orphaned-volumes.md) | partly fixed | After a restart with another `socket`, running volumes never rejoined |
| [2148](bug-2148-a-plain-device-keeps-its-directory.md) | open | A device without `--state` never follows a changed `disk_directory` |
| [2150](bug-2150-the-old-directory-is-never-let-go.md) | open | After a move to another `disk_directory`, deleting the old one frees nothing |
| [2152](bug-2152-the-upgrade-lifts-a-jobs-total.md) | open | The upgrade from 2642cefe takes the total from running jobs of `run` |
| [2153](bug-2153-stale-memory-is-trusted.md) | partly fixed | Slabs left in memory are trusted after another agent has passed them over |
| [2181](bug-2181-a-witnessed-copy-was-taken-on-trust.md) | partly fixed | A copy that a witness vouched for was never read back, and a spoilt witness went unmarked |
| [2182](bug-2182-the-metrics-named-pods-to-strangers.md) | partly fixed | The metrics port told strangers the names of pods, the peers and part of each secret's hash |
| [2211](bug-2211-slow-donor-is-left-later.md) | open | A volume leaves a slow donor up to half a second later |
| [2246](bug-2246-sparse-copy-is-believed.md) | partly fixed | A `tar --sparse` copy of a running donor's disk is believed |
| [2247](bug-2247-reclaim-after-the-upgrade-is-late.md) | open | After the upgrade from 91c9fce4 all lent memory is unsaved, and a reclaim is late |
| [2250](bug-2250-donor-asks-no-stranger.md) | open | A donor does not ask the agent of a host that is no peer and has two addresses |
| [2261](bug-2261-fetches-for-a-removed-cgroup.md) | partly fixed | Pages of a removed cgroup were read ahead at the agent's charge |
| [2262](bug-2262-written-huge-pages-stay.md) | partly fixed | Joined pages rested in the swap cache, and io_uring refused small buffers |
| [2286](bug-2286-a-leak-keeps-swap-full.md) | open | A container with unlimited swap that leaks keeps the swap full for longer |
| [2300](bug-2300-tests-that-failed-now-and-then.md) | partly fixed | Tests that failed now and then for no fault of the product |
| [2301](bug-2301-a-renewal-leaves-dead-pages.md) | open | A renewal left a killed container's pages on donors |
| [2302](bug-2302-attach-lets-go-with-pages-out.md) | open | `attach` let go with 48 KiB out |

## Limits

Only the kernel could end these, or they touch only modelled hosts. [The limits](../docs/limits.md) say why.

| | | what first showed |
|---|---|---|
| [363](bug-363-merged-reads.md) | partly fixed | A lost page fails the reads that were merged with it |
| [366](bug-366-loop-devices-are-mortal.md) | partly fixed | A loop device dies with the last of Spillway's processes |
| [370](bug-370-one-large-fallocate.md) | partly fixed | Under the swap engine, one `fallocate` larger than the limit fails, and so can ZGC's start |
| [443](bug-443-deep-ring-crawls.md) | open | Under the swap engine, buffered io_uring with more in flight than the limit does not end in time |
| [922](bug-922-migrating-buffers.md) | partly fixed | A killed server could fail a read while the kernel moved its buffer |
| [1062](bug-1062-a-container-that-fits-is-paged.md) | open | A container that fits is paged while page cache fills its limit |
| [1068](bug-1068-sigsegv-for-a-lost-page.md) | open | Under the swap engine, a lost page can give `SIGSEGV` in place of `SIGBUS` |
| [1330](bug-1330-a-guest-stands-still.md) | closed | A Linux 7.3 guest stands still amid faults |

## Ended with the adviser

[How each ended](bugs-of-the-adviser.md).

| | | what first showed |
|---|---|---|
| [273](bug-273-a-pager-for-each-of-a-containers-cgroups.md) | ended | Under `attach_under`, each cgroup that a container had made for itself got a pager and a borrow limit |
| [300](bug-300-a-container-whose-cgroups-have-no-limit.md) | ended | Under `attach_under`, a container with all its processes in limitless cgroups of its own got no pager |
| [325](bug-325-a-late-child-stays-immune.md) | fixed | On cgroup v2, a process that kept forking stayed immune to the OOM killer |
| [461](bug-461-limit-cannot-be-raised-far.md) | the kernel's | On cgroup v1, a limit cannot be raised far past the total |
| [463](bug-463-signals-wait-while-frozen.md) | fixed | On cgroup v1, a frozen container cannot be killed while the agent is away |
| [828](bug-828-reader-of-an-ended-jobs-file.md) | the kernel's | Whoever reads an ended job's file in `/dev/shm` can be killed |
| [849](bug-849-pod-limit-stays-raised.md) | fixed | A pod's limit stayed raised while the agent ran |
| [851](bug-851-owners-ban-is-lifted.md) | fixed | An owner's `memory.swap.max = 0` is lifted |
| [970](bug-970-callers-are-paged.md) | fixed | On cgroup v2, `run` gets its caller's neighbours paged to other hosts |
| [1020](bug-1020-limit-written-while-no-page-can-leave.md) | the kernel's | A limit that is written while no page can leave gets the container killed |
| [1021](bug-1021-file-of-a-removed-cgroup.md) | the kernel's | Whoever reads a swapped file of a removed cgroup is charged for it |
| [1060](bug-1060-limit-stays-raised-without-an-agent.md) | fixed | After `swap off` with no agent, a cgroup never gets its own limit back |
| [1066](bug-1066-no-kill-at-the-total-without-an-agent.md) | fixed | Under the swap engine, a container can pass its total while the agent is away |
| [1100](bug-1100-inner-runaway-killed-the-whole.md) | fixed | A runaway in a small inner cgroup got its whole container killed |
| [1193](bug-1193-loan-past-own-limits.md) | fixed | A job is lent more than it may page out, so its loan never comes back |
| [1197](bug-1197-limit-raised-under-a-busy-loan.md) | ended | On cgroup v1, raising the limit of a busy job that uses a loan can take minutes |
| [1198](bug-1198-update-without-swap.md) | the kernel's | On cgroup v1, an update that allows no swap fails for a paged container |
| [1210](bug-1210-reload-kills-an-edited-unit.md) | fixed | After a stop, a reload of systemd kills a unit whose limit is in a drop-in |
| [1214](bug-1214-stop-limits-a-namesake.md) | fixed | For a user's unit, `swap off` tells the wrong systemd |
| [1244](bug-1244-loan-past-swap-size.md) | fixed | A loan that is larger than the free swap cannot be called |
| [1276](bug-1276-killed-before-swap-is-on-again.md) | the kernel's | After `swap off`, the next container that `attach_under` finds is killed before swap is on |
| [1280](bug-1280-inner-guarantee.md) | fixed | A container hangs for good if a cgroup in it has a `memory.min` |
| [1282](bug-1282-inner-file-runaway.md) | fixed | A runaway that writes a tmpfs file gets its neighbours killed too |
| [1283](bug-1283-fallocate-beside-a-cpuset.md) | fixed | A large `fallocate` fails if the agent is kept to other processors |
| [1285](bug-1285-frozen-init.md) | fixed | A frozen container never takes a `SIGTERM` that its init waits for |
| [1286](bug-1286-ban-on-writeback.md) | fixed | A container with `memory.zswap.writeback = 0` waits for good |
| [1287](bug-1287-total-lowered-twice.md) | ended | A total of exactly the resident size is ignored just after a start or a change |
| [1290](bug-1290-crawls-past-its-own-limits.md) | fixed | A job past its own two limits crawls, and is not said to wait |
| [1313](bug-1313-guarantee-after-a-downgrade.md) | fixed | An inner `memory.min` is lost in a downgrade |
| [1314](bug-1314-inner-cousins.md) | fixed | Services two levels beneath a shared limit get their whole container killed |
| [1315](bug-1315-inner-ban-on-writeback.md) | fixed | A container waits for good if a cgroup in it has `memory.zswap.writeback = 0` |
| [1350](bug-1350-unread-sockets-get-a-server-killed.md) | fixed | On cgroup v2, a server whose unread sockets fill its limit is killed |
| [1400](bug-1400-a-program-reads-eight-times-its-limit.md) | fixed | Under `attach_under` a program read eight times its limit |
| [1401](bug-1400-a-program-reads-eight-times-its-limit.md) | the kernel's | The kernel may kill a container that reaches its limit before the adviser has looked |

## Ended with the tiers

The reserve and one slab size [replaced](tiers.md) the code that had them.

| | what first showed |
|---|---|
| [842](bug-842-copies-blocked-the-way-back.md) | One donor's pause stopped a 4+2 volume's writes for good |
| [1261](bug-1261-holder-returns-with-another-slab-size.md) | A holder that returns with another slab size is not repaired |

## Ended by removal

These were still open in the userfaultfd pager when [it was removed](removing-the-pager.md). None was fixed.

| | what first showed |
|---|---|
| [28](bug-28-pagemap-calls-cold-pages-empty.md) | `pagemap` called written pages empty |
| [30](bug-30-cut-short-core-not-finished.md) | A core was cut short, empty, or had zeros for cold pages |
| [32](bug-32-pager-takes-host-memory.md) | A small container took a GiB of its host, through its pager |
| [38](bug-38-hardened-service-killed.md) | A hardened service died of SIGSYS far below its limit |
| [43](bug-43-priority-inheriting-mutex-aborted.md) | Glibc aborted a thread that waited for a priority-inheriting mutex |
| [44](bug-44-debugger-deadlock.md) | `gdb -p` inside a container deadlocked all of it |
| [46](bug-46-pager-out-of-descriptors.md) | Short of descriptors, `fork` hung and the watchdog could not kill |
| [49](bug-49-paused-pager-fails-calls.md) | A paused or starved pager made system calls fail, or had its container killed |
| [50](bug-50-dead-owners-mutex-stayed-locked.md) | A dead owner's robust mutex stayed locked, and an exit word was never cleared |
| [54](bug-54-limit-written-during-a-loan.md) | Writing a container's limit during a local loan killed it, or failed |
| [59](bug-59-valid-calls-failed.md) | Valid calls failed or came back short |
| [62](bug-62-what-cannot-be-paged.md) | What cannot be paged is killed at the limit, and some calls are banned |
| [77](bug-77-rest-of-a-write-went-to-another-file.md) | The rest of a blocked write went to another file |
| [78](bug-78-failed-mremap-took-data-away.md) | A failed mremap had moved part of the block away |
| [97](bug-97-join-of-a-brief-thread-hung.md) | The join of a brief thread hung |
| [98](bug-98-killed-sharer.md) | A process that shared the memory was killed inside a call, and cold pages read as zeros |
| [101](bug-101-locked-realloc-still-stalls.md) | Extending locked memory still hung in a process that shares the memory, and stalled on cgroup v2 |
| [118](bug-118-shared-file-reopened-or-enlarged.md) | A shared mapping's file read zeros after the last `munmap`, and hung the program once enlarged |
| [125](bug-125-silent-at-the-task-limit.md) | At a `pids.max` shared with its pager, a job hung and nothing was logged |
| [127](bug-127-exit-word-of-a-sharer.md) | The exit word of a CLONE_VM process was never cleared |
| [143](bug-143-two-writes-of-the-limit.md) | Two quick writes of the limit got a container killed far below its total |
| [151](bug-151-stop-failed-ring-requests.md) | An io_uring request failed with `EINTR` though no signal was sent |
| [152](bug-152-own-rlimit-hung.md) | A program that had reached its own `RLIMIT_DATA` or `RLIMIT_AS` hung |
| [170](bug-170-recvmmsg-left-a-gap.md) | A record in the middle of a `recvmmsg(MSG_WAITALL)` comes back short |
| [171](bug-171-waits-ended-early.md) | `io_uring_enter` returns before its completion, and a peek came back short |
| [178](bug-178-killed-process-exited-with-0.md) | A process that its seccomp filter killed reported success |
| [180](bug-180-helpers-count-as-tasks.md) | A job's forks fail at half of its `RLIMIT_NPROC` or `pids.max` |
| [189](bug-189-locked-growth-beside-a-fork.md) | Extending locked memory hung for good if another thread forked meanwhile |
| [217](bug-217-pause-is-undone.md) | On cgroup v2, a paused container was set running by its pager |
| [218](bug-218-pause-fails.md) | `runc pause` fails while a system call waits for a page |
| [224](bug-224-address-limit-still-hung.md) | A process at its `RLIMIT_AS` still hung, if it was another user's or a forked child |
| [254](bug-254-parent-death-signal.md) | The signal for a parent's death came twice, or only while the parent still seemed alive |
| [255](bug-255-priority-of-a-group.md) | `setpriority` of a process group failed with `EPERM` |
| [262](bug-262-large-read-ahead-stood-still.md) | On a disk with a very large read-ahead, one read of a file stood still |
| [281](bug-281-held-while-shared-pages-trickle-out.md) | A job whose limit was mostly page tables stood still for half a minute |
| [286](bug-286-traceme-fails.md) | `PTRACE_TRACEME` in a newborn child failed with `EPERM` |
| [296](bug-296-killed-while-a-debugger-has-the-helper.md) | On cgroup v2, a program was killed at its limit while a debugger had its helper |
| [297](bug-297-sigchld-fails-a-wait-at-a-stop.md) | An ignored `SIGCHLD` failed another thread's wait with `EINTR` |
| [310](bug-310-process-moved-between-pagers.md) | A paged process that was moved into another paged container was killed |
| [313](bug-313-xdp-could-not-pin-cold-pages.md) | `XDP_UMEM_REG` failed with `EFAULT` on cold or untouched pages |
| [314](bug-314-mlockall-and-the-helper.md) | Without privilege, `mlockall` failed, or kept the process from being paged |
| [315](bug-315-unread-sockets-fill-the-limit.md) | On cgroup v2, a server was killed once its unread sockets had taken the whole limit |
| [318](bug-318-no-descriptors-for-the-helper.md) | A process with a tiny `RLIMIT_NOFILE` was killed at its limit |
| [319](bug-319-sealed-read-only-memory.md) | Sealed read-only memory is not paged |
| [321](bug-321-reserve-crowds-out-a-small-heap.md) | A program that fitted its limit all but stood still beside memory that cannot be paged |
| [322](bug-322-recvmmsg-swallowed-an-error.md) | A stop during `recvmmsg` swallowed the socket's error |
| [324](bug-324-deadline-class-not-paged.md) | A `SCHED_DEADLINE` process was not paged |
| [327](bug-327-child-bore-its-parents-name.md) | A container hung after `MADV_KEEPONFORK` on every mapping and a `fork` |
| [328](bug-328-ring-workers-outrun-the-limit.md) | An io_uring's reads into new memory fail at the limit |
| [331](bug-331-gdb-on-a-stopped-process.md) | `gdb` on a stopped process hung the container |
| [337](bug-337-mlockall-cost-a-helper.md) | `mlockall` could cost a process its helper for good, and can fail with `EINTR` |
| [342](bug-342-smaller-reserve-lost-bursts.md) | Beside much locked memory, bursts met the limit and calls failed |
| [343](bug-343-referral-outranks-a-tracer.md) | A referred call gets past the program's own `SECCOMP_RET_TRACE` |
| [344](bug-344-spin-in-proc.md) | A process stayed "stopped with ptrace until the pager has attached" for ever, after it had exited |
| [345](bug-345-a-stop-was-not-reported.md) | On a host with FUSE or NFS, a shell was not told that `run` had stopped |
| [1251](bug-1251-parent-unmaps-during-a-slow-fork.md) | Under the pager, a child reads zeros in shared memory that its parent unmapped during the fork |

## Fixed

| | |
|---|---|
| [1](bug-01-calloc-returns-old-bytes.md) | With no fault, `calloc` returned a freed block's bytes, or fresh memory raised `SIGBUS` |
| [2](bug-02-mlockall-zeroed-cold-pages.md) | `mlockall` turned cold pages into zeros, and locked pages were sent to donors |
| [3](bug-03-pager-ended-too-soon.md) | A living process read zeros, or was killed, once its pager thought that it had finished |
| [4](bug-04-removed-shared-pages-came-back.md) | Shared pages that had been removed came back with their old bytes |
| [5](bug-05-restarted-agent-forgets-borrowers.md) | A rolling restart lost a paused borrower's pages, while the status showed 0 degraded |
| [6](bug-06-one-rack-at-zero-degraded.md) | One rack's loss took both copies, while the status showed nothing degraded |
| [7](bug-07-realloc-loses-blocks.md) | `realloc` lost whole blocks beside a long or unusual discard, a paused pager, `docker pause` or `strace` |
| [8](bug-08-fork-on-a-hardened-kernel.md) | With `proc_mem.force_override=ptrace`, every forked child lost all its cold pages |
| [9](bug-09-discards-lost-shared-pages.md) | A harmless `MADV_DONTNEED` destroyed cold shared pages |
| [10](bug-10-safe-pages-given-up.md) | A job died of SIGBUS behind a firewall, though every page was safe |
| [11](bug-11-blocked-log.md) | A job that shares its log with its pager hung for good |
| [12](bug-12-reclaim-deletes-a-saved-copy.md) | One crash just after a reclaim lost pages that had been on the reclaiming donor's disk |
| [13](bug-13-hook-follows-symlinks.md) | A pod made the root hook overwrite or read a host's file |
| [14](bug-14-reused-thread-id.md) | A container read another's memory |
| [15](bug-15-registers-after-exec.md) | The pager put a user's registers into a setuid program |
| [16](bug-16-program-freezes-the-agent.md) | A paged service could freeze the agent and every pager for good |
| [17](bug-17-passed-socket-hangs-agent.md) | Any local user could hang the agent |
| [18](bug-18-helper-opens-privileged-process.md) | The helper opened a privileged process to its user |
| [19](bug-19-bits-flipped-in-flight.md) | Bits that were flipped in flight lost acknowledged pages |
| [20](bug-20-reclaim-drops-on-a-sound-disk.md) | A reclaim dropped last copies on a sound disk |
| [21](bug-21-acknowledged-before-saved.md) | Reclaims on disks that had just turned slow lost acknowledged pages |
| [22](bug-22-long-pause.md) | A borrower that was paused for an hour lost every page |
| [23](bug-23-restart-discards-slabs.md) | A restart discarded slabs that were wholly on disk |
| [24](bug-24-file-size-limit.md) | `ulimit -f` killed the device and the agent |
| [25](bug-25-sigbus-after-a-failed-call-or-a-fork.md) | `SIGBUS` with no fault, after a failed `mmap(MAP_FIXED)` or in a forked child |
| [26](bug-26-pages-given-up-though-there-is-a-copy.md) | Forked children lost cold pages in runs that passed, and other pages were given up though there was a copy |
| [27](bug-27-pipes-missed-writes.md) | A pipe gave stale bytes after `vmsplice` |
| [29](bug-29-map-files-read-zeros.md) | `/proc/PID/map_files` read zeros for cold shared pages, and a mapping of it wrote them |
| [31](bug-31-restarted-agent-forgets-loans.md) | A restarted agent reported a local loan as back while it was held |
| [33](bug-33-oom-immunity.md) | On cgroup v2 a program kept its immunity from the OOM killer |
| [34](bug-34-unbounded-requests.md) | A stranger's scrapes made a reclaim late, and a false Serf filled the agent's memory |
| [35](bug-35-root-writes-for-a-stranger.md) | Root wrote where a container or a local user told it to |
| [36](bug-36-tokens-seen-on-the-wire.md) | A hostile donor with a tap could free every copy |
| [37](bug-37-spawning-container-froze.md) | A container that spawned commands froze |
| [39](bug-39-protection-not-restored.md) | Evicting read-only memory aborted the pager, and so killed the container |
| [40](bug-40-shared-memory-containers-killed.md) | Containers with shared memory were killed as "cannot be paged" |
| [41](bug-41-kernel-caches.md) | An 8 MiB program was killed for the kernel's cache of file names |
| [42](bug-42-killed-below-total.md) | Containers were killed below their total |
| [45](bug-45-kept-slots-fill-the-quota.md) | A job that fitted its quota hung |
| [47](bug-47-hung-disk-stops-the-loop.md) | A hung disk stopped the agent and its reclaim, and a borrower's reads from donors |
| [48](bug-48-timeouts-never-expired.md) | The timeouts of connect, recvmmsg and others never expired |
| [51](bug-51-out-of-mappings.md) | A growing heap gained mappings, and at `vm.max_map_count` the container hung |
| [52](bug-52-nested-cgroup-hangs.md) | A process in a nested cgroup hung at that cgroup's limit |
| [53](bug-53-fork-that-must-fail.md) | A fork that had to fail never returned |
| [55](bug-55-departed-clients-lock-the-device.md) | 64 clients that had given up on a full device locked everybody out |
| [56](bug-56-start-during-a-restart.md) | A container failed to start if its agent restarted just then |
| [60](bug-60-total-lowered-to-the-resident-size.md) | A total that was lowered to exactly the resident size was ignored |
| [61](bug-61-donor-that-keeps-hanging-up.md) | A donor that kept welcoming and hanging up was never repaired around |
| [63](bug-63-private-memfd-read-zeros.md) | A private mapping of a sparse memfd or tmpfs file read zeros where the file has data |
| [64](bug-64-discard-leaves-old-bytes.md) | On Linux 6.12, `MADV_DONTNEED` returned 0 and left old bytes |
| [65](bug-65-reading-own-mappings.md) | Reading the mappings in `/proc/self/maps` turned cold pages into zeros |
| [66](bug-66-top-misses-a-borrower.md) | A rolling restart lost the pages of a host that was on no list, while `top` showed all whole |
| [67](bug-67-racks-told-apart.md) | Racks whose names differed only in non-ASCII letters were taken for one |
| [68](bug-68-reload-waits-for-dns.md) | A reload with a silent name server stopped the agent for 10 s |
| [69](bug-69-no-repair-at-the-borrow-limit.md) | A volume at its borrow limit was never drained, nor repaired if it had no disk |
| [70](bug-70-slab-size-changes.md) | Changing `slab` by a rolling restart stranded running volumes |
| [71](bug-71-full-btrfs.md) | A full btrfs lost acknowledged pages in a reclaim |
| [72](bug-72-damage-then-reclaim.md) | One donor's bad memory and then another's reclaim lost pages |
| [73](bug-73-no-room-for-a-thread.md) | A borrower aborted, and lost every page, when it could not start a thread |
| [74](bug-74-moved-host-keeps-its-rack.md) | A host that had been moved went on lending as its old rack |
| [75](bug-75-reset-passed-for-a-clean-end.md) | A connection's reset passed for a clean end |
| [76](bug-76-zero-copy-send-notified-early.md) | A blocking send with MSG_ZEROCOPY put wrong bytes on the wire |
| [79](bug-79-int80-fork.md) | A child forked through `int 0x80` lost all its cold pages |
| [80](bug-80-cgroup-namespace-in-the-freezer.md) | A new cgroup namespace was rooted in the pager's frozen cgroup |
| [81](bug-81-waiting-reads-block-the-rest.md) | Reads that waited for dead donors blocked the reads of sound pages |
| [82](bug-82-drain-gives-up-a-copy.md) | A drain took a copy from pages that already lacked one |
| [83](bug-83-short-lease.md) | With `lease_seconds = 1`, healthy volumes were parked and repaired without end |
| [84](bug-84-ended-borrower-stays.md) | A borrower outside the agent's PID namespace was listed as degraded for ever after it ended |
| [85](bug-85-ghost-borrower.md) | An agent that could not see its borrower's process id listed it for ever |
| [86](bug-86-clone-frees-a-living-volume.md) | Booting a copy of a host's disk freed the slabs of the original's living borrowers |
| [87](bug-87-returning-borrower-shows-old-figures.md) | A borrower that returned during a status was shown as answering, with its old figures |
| [88](bug-88-herd-overcommits-donors.md) | A herd made donors lend more than they had, and they were OOM-killed |
| [89](bug-89-restart-while-dns-is-down.md) | An agent that restarted while DNS was down forgot every peer |
| [90](bug-90-helper-dismissed-too-soon.md) | A main thread that started a worker and left cost its process pages |
| [91](bug-91-name-page-read-too-early.md) | A process that was looked at while the pager attached could never be identified |
| [92](bug-92-sendfile-to-a-pipe-hung.md) | Sendfile into the program's own pipe hung after a stop |
| [93](bug-93-upgrade-strands-a-dead-borrower.md) | During the upgrade from protocol 4, an old pager that crashed kept its slabs on the old donors |
| [94](bug-94-passing-fault-stays-degraded.md) | After a passing network fault, a volume with no spare room stayed degraded for ever |
| [95](bug-95-moves-under-a-debugger-hang.md) | A program that kept moving cold memory under a debugger hung |
| [96](bug-96-realloc-of-locked-memory-hangs.md) | `realloc` of locked memory hung the process for good |
| [99](bug-99-mlockall-in-a-reference-check.md) | `mlockall` during a reference check turned cold pages into zeros |
| [100](bug-100-sharers-mprotect-undone.md) | Evicting read-only memory undid the `mprotect` of a process that shares it |
| [102](bug-102-life-lock-of-another-file.md) | An agent took another file for the life lock, and freed living borrowers' slabs |
| [103](bug-103-released-slabs-come-back.md) | Slabs that were released while the donor's disk hung or failed came back after a restart |
| [104](bug-104-probe-needs-room.md) | A donor at its `park_limit` stayed unfit for ever after a stall of its disk |
| [105](bug-105-racks-are-never-forgotten.md) | A volume counted racks that no longer existed |
| [106](bug-106-fips-mode.md) | In FIPS mode no donor was usable |
| [107](bug-107-start-waits-for-headers.md) | An agent's start waited for one disk read for each slab |
| [108](bug-108-records-on-the-loop.md) | A hung file system under the control socket stopped the agent |
| [109](bug-109-boot-before-network.md) | After a reboot, an agent that started before its network ignored its records |
| [110](bug-110-clone-of-an-idle-borrower.md) | A clone of a host whose borrower had no donor yet freed that borrower's slabs |
| [111](bug-111-park-quota-deadlock.md) | Parked copies used up the quota that their own repair needed |
| [112](bug-112-started-read-only.md) | A donor that started on a read-only disk never recovered |
| [113](bug-113-new-boot-id-is-no-proof.md) | An agent that was shown a new boot id freed living borrowers' slabs |
| [114](bug-114-top-forgets-a-paused-borrower.md) | `top` forgot an unlisted host's borrower once that was paused past its lease |
| [115](bug-115-becoming-the-helpers-user.md) | Whoever could become the helper's user could read and write a privileged paged process |
| [116](bug-116-out-by-the-helpers-root.md) | A paged service that later confined itself could get out through the helper's root |
| [117](bug-117-vmsplice-waited-for-a-pipes-lock.md) | A pipeline of `vmsplice` and `splice` hung for good |
| [119](bug-119-threads-that-cannot-end.md) | A local user could pile up threads in the agent that could not end |
| [120](bug-120-low-water-mark-hung.md) | A read with SO_RCVLOWAT hung after a stop |
| [121](bug-121-tracer-waited-for-a-socket.md) | Threads that shared a socket or file hung their container |
| [122](bug-122-cleanup-kills-a-later-job.md) | The cleanup after a killed pager and watchdog killed a later job |
| [123](bug-123-tracer-waited-for-a-pipe.md) | A container stood still while a pipe's writer waited on an idle socket |
| [124](bug-124-enlarged-pipe-missed-writes.md) | A pipe that was enlarged while a `vmsplice` waited gave stale bytes |
| [126](bug-126-sendmmsg-failed-after-sending.md) | Sendmmsg failed with EIO after it had sent a message |
| [128](bug-128-locked-shared-window-hangs.md) | `mremap` of locked shared memory over cold pages hung for good |
| [129](bug-129-namespace-rooted-in-the-freezer.md) | A cgroup namespace that was made while the pager was paused got the wrong root |
| [130](bug-130-recvmmsg-misframed.md) | Recvmmsg with MSG_WAITALL misframed the records of a stream |
| [131](bug-131-sharers-died-of-sigbus.md) | Processes that share their memory died of SIGBUS with no fault |
| [132](bug-132-time-namespace-frees-the-living.md) | An agent that restarts with another time offset frees living borrowers' slabs |
| [133](bug-133-clone-without-a-boot-id.md) | A clone whose agent cannot read the boot id frees the original's slabs |
| [134](bug-134-top-trusts-a-forgetful-agent.md) | `top` showed nothing degraded for a borrower that its own agent had forgotten |
| [135](bug-135-top-confuses-long-names.md) | `top` misses an unlisted host whose name shares 64 bytes with another's |
| [136](bug-136-top-while-slabs-are-read.md) | `top` missed an unlisted host while a restarted donor read its slabs |
| [137](bug-137-helper-keeps-the-root-after-seteuid.md) | The helper keeps the old root if the program had set its privileges aside |
| [138](bug-138-cleanup-kills-a-queued-job.md) | The cleanup after a killed pager and watchdog killed a later job whose process was old |
| [139](bug-139-large-core-on-tmpfs-emptied.md) | A large core on tmpfs was emptied |
| [141](bug-141-record-not-written-again.md) | After a passing fault of its disk, an agent had no record of a borrower |
| [142](bug-142-hung-disk-stops-membership.md) | With its disk hung, an agent heard of no new peers, and a reload then hung it |
| [144](bug-144-leak-check-hangs.md) | A program with a leak check that was larger than its limit hung at its exit |
| [145](bug-145-helper-in-the-sanitizers-way.md) | Sanitized programs died as they started in a container at its limit |
| [146](bug-146-discard-over-a-hole.md) | On Linux 6.12, `MADV_DONTNEED` over a hole never returned |
| [147](bug-147-kernel-tls-lost-a-record.md) | A read through the kernel's TLS returned, and its buffer had the old bytes |
| [148](bug-148-socket-took-the-pagers-class.md) | A container's socket took the pager's network class |
| [149](bug-149-commit-on-a-dead-donor.md) | A page was committed to a donor that had died before the last "0 degraded" |
| [150](bug-150-released-slabs-block-a-drain.md) | Slabs that a living volume had released came back, and the donor's drain never ended |
| [153](bug-153-valgrind-was-not-paged.md) | A program under Valgrind was killed at its limit |
| [154](bug-154-top-misses-a-borrower-behind-nat.md) | `top` missed an unlisted borrower that called from a listed host's address |
| [155](bug-155-old-secret-donor-stays-in.md) | A donor that had only the old secret stayed in after a rotation |
| [156](bug-156-renamed-host-borrows-from-itself.md) | After a host was renamed, its running borrowers borrowed from it |
| [157](bug-157-core-search-follows-links.md) | The search for a core followed a container's links out of its root |
| [158](bug-158-core-limit-ignored.md) | A core grew past `RLIMIT_CORE` |
| [159](bug-159-deeply-nested-cgroup.md) | A process in a deeply nested cgroup was neither paged nor held to its total |
| [160](bug-160-waiting-reads-hold-the-rows.md) | With a code, reads that waited for silent donors kept all other pages from being decoded or repaired |
| [161](bug-161-reclaim-behind-handshakes.md) | A reclaim waited behind thousands of key exchanges |
| [162](bug-162-unfit-with-only-parked-slabs.md) | A full donor with only parked slabs stayed unfit on a sound disk |
| [163](bug-163-filter-on-madvise.md) | A program whose seccomp filter restricted `madvise` died or hung when the pager attached |
| [164](bug-164-syscall-user-dispatch.md) | A program that used syscall user dispatch hung when the pager attached |
| [165](bug-165-damage-counted-as-protection.md) | A damaged copy counted as protection until it was needed |
| [166](bug-166-next-job-has-no-pager.md) | Under `attach_under`, the next job in the same cgroup was OOM-killed before it got a pager |
| [167](bug-167-reboot-without-a-boot-id.md) | Without a boot id, a borrower that died in a reboot was listed for ever |
| [168](bug-168-pid-file-lock.md) | A local user could lock a stopped agent's `pid_file`, and keep it from starting |
| [172](bug-172-kernel-log-records-merged.md) | A read of `/dev/kmsg` gave several records, and one was lost |
| [173](bug-173-out-of-a-pivot-root.md) | A service that confined itself with pivot_root could get out through the helper's root |
| [174](bug-174-slow-link-never-answers.md) | On a steadily slow link, reads and writes never ended |
| [175](bug-175-small-slabs-waste-the-pool.md) | One donor with a smaller `slab` made a volume fill the pool with waste, for good |
| [176](bug-176-hook-after-a-restart.md) | With the hook and `attach_under`, a container failed to start across a restart of the agent |
| [177](bug-177-files-left-in-a-pod.md) | Files that an earlier container left in memory got a pod killed before it paged |
| [181](bug-181-sparse-shared-memory.md) | A program that touched shared memory sparsely was killed well below its total |
| [182](bug-182-huge-shmem-failed-the-probe.md) | With `shmem_enabled=always`, no shared memory was paged |
| [183](bug-183-failed-munmap-took-an-unmarked-page.md) | After a `munmap` that failed, a page read as zeros |
| [184](bug-184-two-moves-swapped-cold-pages.md) | Two threads that moved cold pages got each other's |
| [185](bug-185-hugetlb-registered-by-accident.md) | The first touch of a hugetlb mapping could hang |
| [186](bug-186-fork-taken-to-have-wiped-pages.md) | A child could read zeros for pages that had no markers yet |
| [187](bug-187-discard-split-by-a-sharer.md) | On Linux 6.12, a discard left old bytes if a `CLONE_VM` process split the mapping |
| [188](bug-188-passing-route-after-a-reboot.md) | After a reboot, an agent that first saw another route to its donors never freed the dead containers' slabs |
| [190](bug-190-asking-a-thread-hung-eviction.md) | A container with a child made by a bare `clone` hung for good |
| [191](bug-191-scan-meets-the-staging-area.md) | A program that read its own mappings died of SIGSEGV |
| [192](bug-192-another-hosts-welcome.md) | A few seconds of misrouted calls lost every page, though no donor had failed |
| [193](bug-193-sparse-reads-fill-the-queue.md) | Large waiting reads of a sparse range blocked a device's sound pages |
| [194](bug-194-memory-high-after-a-reload.md) | A paged service with `MemoryHigh=` stood still after `daemon-reload` |
| [195](bug-195-forced-fips-suite.md) | A stranger who altered challenges for a while left pages unreadable for good |
| [196](bug-196-mixed-sizes-stop-repair.md) | With mixed slab sizes, repair stopped though every donor was half free |
| [197](bug-197-larger-slabs-pass-the-limit.md) | After `slab` was raised, a volume leased far past its `borrow_limit` |
| [199](bug-199-child-read-thrashes.md) | A new child's large read of a file stood still for minutes |
| [200](bug-200-bad-sector-fails-its-batch.md) | One bad sector failed every page that was read with it |
| [201](bug-201-scrubbers-fill-a-slow-link.md) | Idle volumes' scrubbers filled a slow link for good |
| [202](bug-202-pages-filled-early-never-left.md) | Pages that a locked `mremap` had filled were never evicted, and the container was killed |
| [203](bug-203-hangup-killed-daemons.md) | A terminal's hangup killed the daemons that `run`'s command had left |
| [204](bug-204-dontdump-pages-in-the-core.md) | Memory that was marked `MADV_DONTDUMP` could be in the core |
| [205](bug-205-pod-room-killed-a-container.md) | A container was killed though it and its pod were within their limits |
| [206](bug-206-run-stopped-itself.md) | `run` stopped itself for good, and `fg` failed after a called loan |
| [208](bug-208-stopped-jobs-loan-was-late.md) | The local loan of a stopped program took 4 s to come back |
| [209](bug-209-busy-sharers-starved-all-faults.md) | `CLONE_VM` processes that kept changing the layout hung the program |
| [210](bug-210-locked-growth-over-leaving-pages.md) | Extending locked memory onto pages that were just leaving hung for good |
| [211](bug-211-seccomp-kill-hung.md) | A process that its list of allowed calls had killed never ended |
| [212](bug-212-filter-without-ioctl.md) | Under `run`, a program whose seccomp filter forbade `ioctl` was killed at its limit |
| [213](bug-213-helper-came-first-and-grew.md) | The helper came first in `/proc/self/maps`, and grew when a program read below it |
| [214](bug-214-leased-while-misrouted.md) | Slabs that were leased while calls were misrouted could never be reached again |
| [215](bug-215-mending-went-on-after-exec.md) | The pager copied memory inside a setuid program, as its caller chose |
| [216](bug-216-ring-wait-never-ended.md) | `io_uring_enter` waited for ever after a stop |
| [219](bug-219-efault-after-locked-growth.md) | After a locked mremap, the thread's next system calls failed with EFAULT |
| [220](bug-220-success-reported-as-sigsys.md) | A program that ended with 0 was reported as killed by `SIGSYS` |
| [221](bug-221-next-job-beside-a-silent-donor.md) | Under `attach_under`, the next job was OOM-killed while the last pager waited for a silent donor |
| [222](bug-222-slow-reader-cut-a-write-short.md) | A write to a pipe came back short if its reader waited 50 ms for a page |
| [223](bug-223-freed-markers-passed-for-a-move.md) | Pages given to `MADV_FREE` held another mapping's bytes, or raised `SIGBUS` |
| [225](bug-225-cores-in-a-large-folder.md) | Crashes in a large folder took a GiB of the host, and got the container killed |
| [226](bug-226-forged-core.md) | A forged core made the pager spin, and the container's processes unkillable |
| [227](bug-227-ring-setup-went-on-after-exec.md) | The pager finished an `io_uring_setup` inside a setuid program |
| [228](bug-228-strict-seccomp-killed.md) | `attach` killed a process in `SECCOMP_MODE_STRICT` |
| [229](bug-229-out-of-a-shared-root.md) | A process that another one chroots could get out through the helper's root |
| [230](bug-230-shrinking-move-spoils-its-neighbours.md) | On Linux 6.12, a move that shrinks gave wrong bytes beyond its destination |
| [231](bug-231-repeated-peek-came-back-short.md) | A peek that was made again still came back short |
| [232](bug-232-ring-wait-hung-beside-a-process.md) | `io_uring_enter` still waited for ever if another process took the completion |
| [233](bug-233-mending-lost-bytes.md) | `recvmmsg` lost part of a stream if the helper stepped aside |
| [234](bug-234-filter-limited-read.md) | A program whose filter allowed `read` of descriptor 0 only was not paged under `run` |
| [235](bug-235-regions-passed-over-for-good.md) | After its helper had stepped aside many times, a process was no longer evicted from |
| [236](bug-236-ring-setup-waited-for-vfork.md) | `io_uring_setup` waited for another thread's `vfork` child |
| [237](bug-237-stopped-vfork-children-spin.md) | Many threads that discard memory beside `posix_spawn` hang |
| [238](bug-238-shown-boot-id-lost-pages.md) | A paused borrower's slabs were deleted when its agent went from a shown boot id to the kernel's own |
| [239](bug-239-new-card-kept-slabs.md) | A network card that was added after the agent started kept slabs from being freed after a reboot |
| [240](bug-240-read-lane-passed-for-moved-pages.md) | Cold pages became zeros when a program read its helper's staging area |
| [241](bug-241-lock-file-lost-in-a-reset.md) | After a reset just after its first start, an agent on btrfs did not free dead borrowers' slabs |
| [242](bug-242-lost-coded-pages-were-gathered-for-ever.md) | Reads of many lost pages of a 4+2 volume never ended |
| [243](bug-243-report-missed-a-lost-page.md) | The report said `lost_pages: 0` after a `SIGBUS` for a lost page |
| [244](bug-244-clone-without-hardware.md) | A clone whose agent saw no hardware passed for a reboot, and cost its original's pages |
| [245](bug-245-refuted-report.md) | After a false report of a death, a donor ignored the true one |
| [246](bug-246-misrouted-release.md) | A release message that reached another donor counted as delivered |
| [247](bug-247-deleted-daemonset.md) | Deleting the DaemonSet left nodes with too few peers |
| [248](bug-248-false-timeouts-after-a-stop.md) | A wait timed out though what it waited for had come in time |
| [249](bug-249-relay-frees-the-living.md) | A borrower that reached its agent through a relay lost every page when the relay ended |
| [250](bug-250-cluster-up-follows-a-link.md) | `cluster up` overwrote files behind a link in a user's own folder, or a group's |
| [251](bug-251-false-serf-within-the-bounds.md) | A false Serf cut borrowers off from their agent, and made reclaims late |
| [252](bug-252-loan-lost-with-the-runtime-folder.md) | A stopped pager's loan was forgotten if the runtime folder was emptied between two agents |
| [253](bug-253-escaped-cgroup-name.md) | A container was shown its resident size in place of its total |
| [256](bug-256-inherited-oom-immunity.md) | On cgroup v2 a child that was born during a throttle kept its immunity from the OOM killer |
| [257](bug-257-first-touch-starved.md) | A thread that touched a new page waited for ever while others kept paging in |
| [258](bug-258-card-in-a-container.md) | A card that had been moved into a container kept slabs from being freed after a reboot |
| [259](bug-259-undecodable-pages-starve-the-rest.md) | With a code, pages that waited for a donor because they did not decode kept sound pages from being read |
| [260](bug-260-undone-rollout.md) | A rollout that was undone while a node drained left that node on the new version |
| [261](bug-261-droppable-splits-mappings.md) | Beside a `MAP_DROPPABLE` page, a valid `mremap` failed with `EFAULT` |
| [263](bug-263-lease-churn.md) | A borrower that leased and released one slab filled its donor's disk |
| [264](bug-264-self-attested-death.md) | A borrower got past its host's quotas by attesting its own death |
| [265](bug-265-protection-keys-were-never-paged.md) | Memory that had a protection key was never paged, and the container stood still |
| [266](bug-266-late-slab-files.md) | A donor whose slab files were restored after its start lent nothing |
| [267](bug-267-a-users-disk-board.md) | A local user who made `disk_board` first could crash agents, or have root truncate a file |
| [268](bug-268-crowded-out.md) | Others' connections made `top` say that there was no agent, and cut off scrapes |
| [269](bug-269-cleanup-could-kill-every-user-of-io-uring.md) | The cleanup after a dead pager could kill every process that uses io_uring |
| [270](bug-270-sendmmsg-failed-without-a-helper.md) | `sendmmsg` failed with `EFAULT` after it had sent, if the helper stepped aside |
| [271](bug-271-reused-frame-passed-for-an-orphan.md) | A write to shared memory hung beside a reader of sparse files in memory |
| [274](bug-274-swap-without-io-flusher.md) | `device --swap` still deadlocked its host |
| [275](bug-275-relay-with-the-same-pid.md) | A relay that was process 1, like its borrower, was still taken for it |
| [276](bug-276-nat-then-own-address.md) | The dead were never freed at a donor whose NATed address had been replaced by its own |
| [277](bug-277-rollback-hides-moved-files.md) | A rollback hid slab files that had been moved aside |
| [278](bug-278-cluster-up-lost-its-board.md) | `cluster up` lost its disk board, and with `host_link` no borrower started |
| [279](bug-279-many-mappings-kept-the-scanner-busy.md) | With tens of thousands of mappings, paging crawled on few cores |
| [280](bug-280-false-warning-after-a-crash.md) | After a crash, the log said that the process's memory "stays resident" |
| [282](bug-282-unread-enrolment.md) | A dead borrower's unread enrolment was thrown away, and its slabs were never freed |
| [283](bug-283-swap-device-is-oom-killed.md) | The OOM killer picked `device --swap`, and with it all of the host's swap |
| [284](bug-284-gdb-hangs-after-letting-the-helper-go.md) | `gdb` hung after it had been made to let the helper go |
| [285](bug-285-lease-on-the-board.md) | A local user's lease on `disk_board` held up an agent's start for 45 s |
| [287](bug-287-recv-wrote-to-read-only-memory.md) | `recv` wrote to read-only memory |
| [288](bug-288-a-stop-discarded-sigcont.md) | A stop discarded a `SIGCONT` |
| [289](bug-289-debugger-could-not-attach.md) | A debugger could not attach for 100 ms after every stop |
| [290](bug-290-joined-thread-gave-the-status.md) | A process that failed just after `pthread_join` reported success |
| [291](bug-291-sigchld-failed-another-threads-wait.md) | An ignored `SIGCHLD` failed another thread's wait after half of all stops |
| [292](bug-292-run-dropped-sigcont.md) | `run` dropped a `SIGCONT`, and its command stayed stopped |
| [293](bug-293-full-control-socket.md) | Slabs were never freed if their borrower died while its agent was stalled |
| [294](bug-294-random-card-address.md) | A card with a random address kept slabs from being freed after a reboot |
| [295](bug-295-card-while-network-is-down.md) | A card that appeared while the network was down kept slabs from being freed after a reboot |
| [298](bug-298-large-fallocate-fails.md) | A large `fallocate` of a memfd failed with `ENOMEM` |
| [299](bug-299-containers-in-a-users-slice.md) | Under `attach_under`, containers in a user's limited slice were killed at their limits |
| [301](bug-301-way-out-of-pid-namespace.md) | A program could have the pager put its children outside their PID namespace |
| [302](bug-302-restart-without-a-network-kept-slabs.md) | An agent's restart while the network was down kept slabs from being freed after a later reboot |
| [303](bug-303-no-page-leaves-with-no-mapping-to-spare.md) | A process with no mapping to spare now and then waited for room for good |
| [304](bug-304-rewritten-address-limit.md) | A program could have the pager lift its `RLIMIT_AS` past its seccomp filter |
| [305](bug-305-helper-taken-over-while-confined.md) | A helper that was taken over could use capabilities that the program's filter kept from it |
| [306](bug-306-send-races-an-exit.md) | A question that raced a borrower's exit threw its last enrolment away |
| [307](bug-307-older-record-names-a-random-card.md) | After an upgrade, a record that named a card with a random address was another host's |
| [308](bug-308-first-donor-has-no-route.md) | After a reboot, nothing was freed anywhere if one donor had no route |
| [309](bug-309-record-never-got-an-address.md) | A record that was first written with no route never got an address |
| [311](bug-311-outlasting-calls-wrote-to-read-only-memory.md) | A read from a disk, or a ring's worker, wrote to read-only memory |
| [312](bug-312-stale-id-stops-a-stranger.md) | A container could have its pager stop a process outside it |
| [316](bug-316-link-in-dev.md) | A link in a container's `/dev` led the pager to a folder of the host's |
| [317](bug-317-slow-parked-reads-never-end.md) | Reads of parked slabs on steadily slow disks never ended |
| [320](bug-320-read-ahead-room-starved-the-heap.md) | The room for a large read-ahead had a small heap evicted over and over |
| [323](bug-323-pages-above-47-bits.md) | With five levels of page tables, cold pages above 47 bits of address became zeros |
| [326](bug-326-stale-list-attaches-to-a-stranger.md) | A container could have its pager attach to a process outside it, and kill it |
| [329](bug-329-deaf-pager-killed-after-an-exec.md) | A pager that hears of no exits killed a one-threaded program after an `exec` |
| [330](bug-330-waiting-request-failed-for-read-only-memory.md) | A ring's waiting request failed again and again, and paging crawled |
| [332](bug-332-full-read-queue-is-not-heard.md) | A scattered volume got no pages from slow disks that others kept busy |
| [333](bug-333-totals-never-degraded.md) | The status's `totals` showed nothing degraded while a borrower was |
| [334](bug-334-slice-taken-for-a-container.md) | A container that moved into a cgroup of its own had its slice taken for a container |
| [335](bug-335-setpriority-cost-a-helper.md) | `setpriority` of a process group could cost a process its helper for good |
| [336](bug-336-paged-out-before-it-was-recorded.md) | A borrower paged out before any agent had recorded it, and its slabs were never freed |
| [338](bug-338-discard-check-waited-for-a-fault.md) | On Linux 6.12, a discard and then `mmap(MAP_POPULATE)` held up all faults for seconds |
| [339](bug-339-killed-after-a-lazy-free.md) | On Linux 6.12, a correct program was killed after `MADV_FREE` and `mprotect` |
| [340](bug-340-sharer-stayed-immune.md) | On cgroup v2, a process that shared its memory with another stayed immune to the OOM killer |
| [341](bug-341-status-printed-escape-characters.md) | `spillway status` printed a container's name with its escape characters |
| [347](bug-347-shared-read-only-memory-killed.md) | A container was killed for read-only memory that its processes shared |
| [348](bug-348-state-folder-known-by-a-passing-path.md) | A killed volume was freed though its state folder was still there |
| [349](bug-349-copied-state-folder-freed-the-original.md) | A device that was started on a copy of a state folder destroyed the original's pages |
| [350](bug-350-forget-on-a-clone.md) | `spillway forget --dead-only` on a clone deleted the pages of the original's paused volume |
| [351](bug-351-full-coded-pool-cannot-compact.md) | In a full coded pool, scattered trims made no room |
| [352](bug-352-write-only-memory-stayed.md) | A container was killed for memory that it had mapped with `PROT_WRITE` alone |
| [361](bug-361-pages-in-flight-at-a-death.md) | Pages that were being written when their container died stayed on donors |
| [362](bug-362-no-repair-in-a-full-pool.md) | A restarted donor's slabs stayed parked in a full pool |
| [364](bug-364-killed-while-no-page-could-leave.md) | On cgroup v2, a container whose pages cannot leave was killed |
| [368](bug-368-stalled-page-in-did-not-show.md) | A stalled page-in does not show in the status |
| [369](bug-369-killed-before-swap-is-on.md) | A modelled host's first discovered container is killed before swap is on |
| [371](bug-371-swap-off-in-a-full-pool.md) | In a full pool, `swap off` failed and `cluster down` gave up sound pages |
| [372](bug-372-areas-went-off-unnoticed.md) | Containers waited for a swap that had been turned off behind Spillway's back |
| [373](bug-373-deleted-cluster-folder.md) | A modelled cluster whose folder was deleted cannot be stopped |
| [374](bug-374-job-outlives-run-after-swap-off.md) | After `swap off`, a job outlives the killing of its `run` |
| [375](bug-375-shortage-on-cgroup-v1.md) | On cgroup v1, a host that ran out of memory stalled, or lost every program |
| [376](bug-376-flood-killed-every-program.md) | Under a flood of unread sockets, every program could be killed, and the kernel then panicked |
| [377](bug-377-two-short-hosts-hung.md) | Two hosts with no local disk that lend to each other could hang |
| [378](bug-378-reload-after-swap-off.md) | After `swap off` by hand, a reload of systemd lowered the raised limits |
| [379](bug-379-stopping-donor-counted-as-wrong-secret.md) | A donor that stopped in mid-handshake counted as one with another secret |
| [381](bug-381-folder-lock.md) | The areas waited for the lock of the swap's folder |
| [385](bug-385-migrating-page-taken-for-a-marker.md) | On Linux 7.3.11 the pager lost a page that was migrating |
| [441](bug-441-agent-of-another-group.md) | An agent whose group was not 0 could not start swap on a loop device |
| [442](bug-442-total-lowered-to-the-resident-size.md) | Under the swap engine, a total that is lowered to the resident size is ignored |
| [462](bug-462-pod-limit-after-a-missed-end.md) | A pod's limit stayed raised if its container ended while no agent ran |
| [464](bug-464-default-huge-pages-killed.md) | The huge pages that the host got by default could get a sparse program killed |
| [465](bug-465-huge-shared-pages.md) | Shared memory was given huge pages, and then hardly read ahead |
| [466](bug-466-swap-off-missed-a-changed-limit.md) | `swap off` did not raise a limit that had just changed, and the job was killed |
| [500](bug-500-waiter-with-room.md) | On cgroup v1, a thread could wait at the limit for good, though there was room |
| [520](bug-520-slice-stayed-closed.md) | A slice stayed closed to swap for good |
| [801](bug-801-restored-state.md) | A state folder that was put back from a copy gave stale pages |
| [802](bug-802-moved-state.md) | A moved state folder was accepted, and the agent kept deleting the volume's slabs |
| [803](bug-803-moved-disk-directory.md) | After `disk_directory` had moved, the next revival lost the pages on local disk |
| [804](bug-804-swap-ignored-raised-protection.md) | A job was admitted with three copies, and got two |
| [805](bug-805-force-gave-up-reachable-pages.md) | `swap off --force` gave up pages that lay on a healthy disk |
| [806](bug-806-deadlines-destroyed-swapped-pages.md) | With a read deadline, `swap off` destroyed safe pages |
| [807](bug-807-one-failed-slab-of-a-failed-disk.md) | A volume counted on a local disk that it had logged as failed |
| [808](bug-808-cache-was-the-last-copy.md) | With `disk_copy`, one reclaim destroyed last copies |
| [809](bug-809-both-copies-in-the-own-zone.md) | Both copies went to the borrower's own zone |
| [810](bug-810-fuse-timeout.md) | On a loop device, a FUSE timeout of the host's lost whole areas |
| [811](bug-811-commented-out-secret.md) | A secret that was commented out stayed valid |
| [812](bug-812-change-of-engine-paged-everybody.md) | After a change to the pager, cgroups that had not opted in were paged |
| [813](bug-813-clean-stop-saved-nothing.md) | A clean restart of all holders lost unsaved pages |
| [814](bug-814-any-host-could-forget.md) | Any host with the secret could destroy a paused host's pages |
| [820](bug-820-watchdog-kills-while-page-cache-is-reclaimed.md) | The watchdog killed while the kernel was recycling page cache |
| [821](bug-821-watchdog-kills-while-zeros-leave.md) | The watchdog killed a job that cleared its memory |
| [822](bug-822-watchdog-kills-for-silent-donors.md) | The watchdog killed a bystander when donors paused |
| [823](bug-823-watchdog-misses-a-hog.md) | The watchdog killed everybody but a hog whose main thread had ended |
| [824](bug-824-killed-for-cached-names.md) | A job that fitted its total was killed for the kernel's cache of file names |
| [825](bug-825-killed-for-freed-memory.md) | A job that fitted its total was killed for memory that it had given back |
| [826](bug-826-killed-for-unmapped-pages.md) | A job that fitted its total was killed for pages that it had unmapped |
| [827](bug-827-kubelet-beside-swap.md) | Swap was turned on under a kubelet that would not start again |
| [829](bug-829-killed-job-keeps-a-full-pool.md) | In a full pool, a killed job never ended |
| [830](bug-830-ending-container-blocks-all-cgroups.md) | A container that ended while page-outs waited blocked every cgroup |
| [831](bug-831-failed-swap-off-let-containers-go.md) | A `swap off` that failed had already let go of every container |
| [832](bug-832-swap-off-on-a-short-host.md) | `swap off` on a host that lacked the memory got the job killed |
| [833](bug-833-swap-off-undone-by-discovery.md) | Under `attach_under`, `swap off` was undone and limits grew eightfold |
| [834](bug-834-fixed-parts-of-the-limits.md) | A job that fitted its host's limits hung, since each area had a fixed part |
| [835](bug-835-swap-ignored-changed-limits.md) | Changed `borrow_limit` and `disk_limit` were ignored or misapplied |
| [836](bug-836-lowering-the-limit-kills.md) | `runc update` to a lower limit gets the container killed |
| [837](bug-837-hook-reads-the-raised-limit.md) | Beside `attach_under`, the hook showed a program eight times its total |
| [841](bug-841-hang-up-when-room-returns.md) | The device hung up on a living client when a full pool got room |
| [844](bug-844-revival-forgot-losses.md) | After a revival, reads of lost pages hung |
| [845](bug-845-one-area-is-never-renewed.md) | A single swap area is never renewed |
| [846](bug-846-dead-pages-given-up-after-a-minute.md) | The agent gave up on dead pages after a minute |
| [847](bug-847-no-metrics-after-a-revival.md) | After a revival a volume had no metrics |
| [848](bug-848-borrows-past-its-two-limits.md) | A container borrows ten times its two limits |
| [850](bug-850-attach-leaves-the-limit-raised.md) | `attach` left the limit raised if its job ended while the agent restarted |
| [852](bug-852-status-hid-a-paused-donor.md) | Asking often for the status hid a paused donor |
| [853](bug-853-drain-and-a-hung-local-disk.md) | A drain did not end while a borrower's disk hung |
| [854](bug-854-donor-with-our-name.md) | A donor that once had the borrower's name was never used again |
| [855](bug-855-full-disks-refused-caches.md) | With `disk_copy`, donors with full disks lent nothing |
| [856](bug-856-slow-cache-never-left.md) | With `disk_copy`, a slow donor was never named or left |
| [857](bug-857-silent-volumes-caches.md) | With `disk_copy`, a paused volume lost its copies on donors |
| [858](bug-858-deep-queue-of-trims.md) | A deep queue of large trims stopped a volume until its leases ran out |
| [859](bug-859-reload-beside-a-dead-volume.md) | Every `reload` failed while a killed device's state folder existed |
| [860](bug-860-renamed-host-counted-twice.md) | After a rename, `top --cluster` counted a host that did not exist |
| [901](bug-901-forget-after-a-rename.md) | `forget OLDNAME` after a rename deleted a paused borrower's slabs |
| [902](bug-902-blind-spots-of-the-judge.md) | The promise checker missed planted breaches |
| [920](bug-920-force-without-a-server.md) | `swap off --force` gave up sound pages if server and standby died meanwhile |
| [921](bug-921-two-standbys.md) | A second standby began an endless line of failing servers |
| [930](bug-930-guests-died-with-int3.md) | The tests' guests died with `Oops: int3` |
| [931](bug-931-job-gave-up-while-swap-came-on.md) | A job gave up on an agent that was turning swap on |
| [950](bug-950-all-donors-distrusted.md) | After a moment of flipped bits, no donor was used for 20 s |
| [951](bug-951-hung-parked-reads-block-the-rest.md) | Reads that waited for a donor's hung disk blocked all others |
| [952](bug-952-hung-disk-stops-all-repair.md) | One donor's hung disk stopped all of a volume's repair |
| [953](bug-953-dead-zone-delays-releases.md) | While a zone is down, crashed containers' slabs stay on sound donors for minutes |
| [954](bug-954-reads-starve-the-repair.md) | A busy reader starved the repair of parked pages |
| [955](bug-955-local-stripe-stays-open.md) | After a short outage, pages keep going to local disk alone |
| [960](bug-960-daemon-reload-voids-the-limit.md) | A reload of systemd takes the limit and the total from every job of `spillway run` |
| [961](bug-961-stop-and-start-kills.md) | After the service is stopped and started, jobs that had not spilled yet are OOM-killed |
| [962](bug-962-stop-without-an-agent.md) | Stopping or removing the service while its agent is down leaves swap on, in silence |
| [963](bug-963-stop-with-memory-high.md) | Stopping the service leaves a paged unit with `MemoryHigh=` standing still |
| [964](bug-964-raised-limit-outlasts-the-job.md) | A limit that `swap off` has raised stays for the unit's later runs |
| [965](bug-965-daemon-reload-kills.md) | A reload of systemd, as in every upgrade, OOM-kills a container that is paging |
| [966](bug-966-other-socket.md) | With another `socket`, stopping the service neither drains nor turns swap off |
| [971](bug-971-swappiness-of-zero.md) | With `vm.swappiness = 0`, every container hung at its limit |
| [972](bug-972-opting-out.md) | `attach_under` pages a container that says `spillway.enable=false` |
| [973](bug-973-limit-raised-during-a-loan.md) | On cgroup v2, raising a limit during a local loan can get the container OOM-killed |
| [974](bug-974-inner-ban-on-swap.md) | On cgroup v2, a container hangs if a cgroup inside it may not swap |
| [975](bug-975-swap-off-before-paging.md) | After `swap off`, a container that had not paged yet was killed at its resident size |
| [976](bug-976-called-loan-with-locked-memory.md) | Under the swap engine, calling a loan kills a container whose pages cannot leave |
| [977](bug-977-second-attach.md) | `attach` on a hook's container took its total away |
| [978](bug-978-nested-run.md) | On cgroup v2, `run` fails inside a job of `run` |
| [979](bug-979-run-killed-after-a-stop.md) | After the service had been stopped and started, killing `run` left its job running |
| [980](bug-980-leaving-a-failed-disk.md) | Leaving a failed disk lost new writes |
| [981](bug-981-leaving-a-frozen-disk.md) | Leaving a frozen disk stopped reads |
| [982](bug-982-only-the-own-zone-has-room.md) | With no local disk, writes wait while only the own zone has room |
| [985](bug-985-restart-wedged-the-swap.md) | A restart with a changed setting stopped all of the host's page-outs |
| [986](bug-986-swap-off-refuses-a-pod.md) | `swap off` refuses for a pod's limit that Spillway has set |
| [987](bug-987-unit-killed-by-its-own-limit.md) | A unit's later run was killed when it got its own limit back |
| [988](bug-988-fallocates-side-by-side.md) | Large `fallocate`s that ran side by side failed |
| [989](bug-989-unit-got-an-outdated-limit.md) | A unit whose file had been edited got its old limit back |
| [990](bug-990-pinned-names-pass-the-total.md) | A job that leaked names in a tmpfs was never killed |
| [992](bug-992-leak-beside-a-hot-file.md) | With a full pool and a hot mapped file, a leak hangs the host |
| [993](bug-993-trial-took-the-hosts-swap.md) | A trial cluster took the machine's own swap from its other programs |
| [995](bug-995-busy-containers-keep-their-loans.md) | Under the swap engine, busy containers keep a called loan for 10 s |
| [996](bug-996-doctor-while-swap-comes-on.md) | Just after a start, `doctor` said that swap had no server |
| [1001](bug-1001-set-property-kills.md) | `systemctl set-property` kills a unit that is paging |
| [1011](bug-1011-revival-released-returned-slabs.md) | A revival gave up slabs that had come back |
| [1013](bug-1013-coded-reads-wait-behind-hung-disks.md) | With a code, reads that wait for hung disks block those of other stripes |
| [1014](bug-1014-sleeper-cannot-be-attached-to.md) | On cgroup v1, the pager killed a healthy container whose thread slept at the limit, though there was room |
| [1022](bug-1022-drop-in-outlasts-its-unit.md) | The drop-in of a busy unit stayed after its stop |
| [1030](bug-1030-a-repair-took-the-last-free-row.md) | A repair took a coded volume's last free row |
| [1031](bug-1031-a-copy-turned-a-running-counter-back.md) | A copy over a running volume's state made it repeat nonces |
| [1032](bug-1032-moves-waited-beside-the-last-row.md) | Pages stayed on local disk beside a code's last free row |
| [1033](bug-1033-a-kill-left-the-witnesses-behind.md) | A kill as the epoch rose left the witnesses behind |
| [1041](bug-1041-job-outside-its-callers-unit.md) | A job beside its caller's cgroup does not count towards that cgroup's limits |
| [1050](bug-1050-swap-off-undid-an-operators-setting.md) | `swap off` undid a setting that the operator had changed since |
| [1061](bug-1061-swappiness-stayed-zero.md) | On cgroup v1, a container that ended after `swap off` was left closed to swap |
| [1070](bug-1070-a-revival-invents-a-zone.md) | A revival takes an absent donor for another zone |
| [1071](bug-1071-a-revival-forgets-a-zone.md) | A revival forgets a zone that has lent nothing |
| [1072](bug-1072-a-neighbour-removes-the-witness.md) | A device that closes removes its neighbour's witness |
| [1081](bug-1081-shutdown-without-an-agent.md) | A shutdown leaves swap on if the agent has ended before |
| [1082](bug-1082-reload-during-swap-off.md) | A reload of systemd during `swap off` kills a paged unit |
| [1083](bug-1083-start-overwrites-a-new-limit.md) | A start overwrites the limit that a container was given meanwhile, and kills it |
| [1084](bug-1084-swap-off-killed-late.md) | After a `swap off` that is killed near its end, a reload of systemd kills a unit |
| [1085](bug-1085-start-kills-a-busy-unit.md) | A stop and a start kill a busy unit that has a `MemorySwapMax=` |
| [1090](bug-1090-killed-for-trimmed-huge-pages.md) | A job that fits its limit is killed for parts of huge pages that it has unmapped |
| [1091](bug-1091-watchdog-misses-a-moved-hog.md) | The watchdog kills bystanders for a hog that was moved to another cgroup |
| [1092](bug-1092-killed-job-waits-for-a-shared-page.md) | In a full pool, a killed job with shared memory never ends |
| [1093](bug-1093-frozen-for-cached-names.md) | On cgroup v1, the kernel's cache of file names gets a job frozen for good |
| [1094](bug-1094-attach-ends-after-swap-off.md) | An `attach` that ends after `swap off` leaves its cgroup without a limit |
| [1095](bug-1095-killed-job-ends-late-on-v1.md) | On cgroup v1, a job that is killed in a full pool ends late |
| [1101](bug-1101-frozen-guard-hangs-systemd.md) | Systemd hangs if a paged unit is changed while the service is frozen |
| [1110](bug-1110-a-second-deletion-went-unnoticed.md) | A second deletion of a volume's files went unnoticed |
| [1120](bug-1120-a-renewal-fills-the-pool.md) | A renewal fills a nearly full pool by itself |
| [1130](bug-1130-caller-without-bpf.md) | If its caller may not use `bpf()`, `run` dies, or its job escapes the caller's rules |
| [1131](bug-1131-changed-socket.md) | After a restart with another `socket`, a stop leaves swap on |
| [1132](bug-1132-jobs-log.md) | A job's output is missing from its unit's log |
| [1140](bug-1140-child-of-a-slow-fork-read-zeros.md) | Under the pager, the child of a fork that spanned the attach read zeros in shared memory |
| [1160](bug-1160-two-guards.md) | Two guards could hold one cgroup |
| [1161](bug-1161-frozen-in-its-signal-handler.md) | A waiting container was frozen again in its handler of `SIGTERM` |
| [1170](bug-1170-first-server-waited-for-a-number.md) | The first swap server could wait for ever for a ublk device's number |
| [1171](bug-1171-a-killed-reader-failed-all-writes.md) | A killed reader of shared memory had everybody's writes fail |
| [1180](bug-1180-swap-added-later-stays-closed.md) | Swap that a host's owner adds after the first job stays closed to all |
| [1181](bug-1181-namesake-unit-gets-a-limit.md) | `swap off` gives a limit to a system unit that only has a paged unit's name |
| [1182](bug-1182-serf-key-file.md) | A byte order mark or a comment in `serf_auth_file` was taken for the key |
| [1183](bug-1183-doctor-ignores-zones.md) | `doctor` ignored zones |
| [1184](bug-1184-attach-forgets-sigterm.md) | `attach` answered `SIGTERM` with "try again" |
| [1185](bug-1185-left-file-cannot-be-locked.md) | A file that an ended job has left in `/dev/shm` cannot be locked |
| [1187](bug-1187-the-package-did-not-build.md) | The package did not build |
| [1190](bug-1190-refilled-holes.md) | The agent refilled a punched hole with zeros |
| [1191](bug-1191-files-held-open.md) | The agent kept a job's file open |
| [1192](bug-1192-failed-fallocate-stays.md) | A `fallocate` that failed was not undone |
| [1194](bug-1194-frozen-without-an-agent.md) | A job that was frozen for its loan waits for the next agent |
| [1195](bug-1195-undrained-tier.md) | A job is killed for its compressed pages |
| [1196](bug-1196-unseen-fallocate.md) | A locked file hides a large `fallocate` from the adviser |
| [1200](bug-1200-a-killed-agent-is-not-restarted.md) | A killed agent was not restarted while one of its threads waited for swap |
| [1202](bug-1202-one-empty-donor-is-not-used.md) | One empty donor cannot relieve a holder that reclaims or drains |
| [1203](bug-1203-crowded-copies-count-as-whole.md) | Copies that share a rack count as whole though every rack is back |
| [1211](bug-1211-start-limit-defeats-the-stop.md) | Once systemd has given up starting the service, a stop leaves swap on |
| [1212](bug-1212-refused-stop-is-not-tried-again.md) | After a refused stop, neither another stop nor a shutdown turns swap off |
| [1213](bug-1213-upgrade-kills-a-unit-with-a-swap-limit.md) | An upgrade from 0.1.0 kills a paged unit that has a `MemorySwapMax=` |
| [1215](bug-1215-reload-after-a-stop-kills-a-pod.md) | After a stop, a reload of systemd kills a pod that was paged |
| [1216](bug-1216-node-uninstall-leaves-swap-on.md) | `spillway-node uninstall` removes the program while swap is on |
| [1220](bug-1220-a-damaged-member-is-not-replaced.md) | One spoilt page keeps a full pool degraded, though a donor is empty |
| [1221](bug-1221-a-larger-slab-cannot-stand-in.md) | An empty donor with larger slabs cannot stand in for a holder |
| [1222](bug-1222-crowded-for-good-at-the-borrow-limit.md) | At the borrow limit, copies that share a rack never spread again |
| [1230](bug-1230-raised-limit-outranks-the-owners.md) | After a stop, a reload took back a limit that the owner had raised |
| [1231](bug-1231-shutdown-took-a-pods-pages.md) | A shutdown gave up the pages of a container that still ran |
| [1240](bug-1240-killed-for-a-loan-with-pinned-memory.md) | A job with pinned memory is killed when its loan is called |
| [1241](bug-1241-wrong-victim-in-an-inner-cgroup.md) | In an inner cgroup, the adviser kills an innocent process before the runaway |
| [1242](bug-1242-inner-limits-on-two-levels.md) | A runaway whose limits are on two levels gets its whole container killed |
| [1243](bug-1243-shield-outlives-its-guard.md) | A guard that is killed with its shield up leaves a job immune to the OOM killer |
| [1245](bug-1245-unbraked-by-a-stopped-process.md) | A signal that waits for a stopped process lets a waiting container grow |
| [1246](bug-1246-killed-for-memory-that-is-not-locked.md) | A job with huge pages is killed for locked memory that it does not have |
| [1250](bug-1250-spreading-stays-past-the-borrow-limit.md) | Copies that spread onto larger slabs stay past the borrow limit |
| [1252](bug-1252-echoed-flag-left-gaps.md) | With `MSG_CMSG_CLOEXEC`, a first stop still left gaps between the records of a `recvmmsg` |
| [1259](bug-1259-two-spoilt-holders-take-over-30-s.md) | With two spoilt holders, a full pool took over 30 s to repair |
| [1260](bug-1260-replaced-donor-has-another-name.md) | A donor that is replaced under another name is never used |
| [1262](bug-1262-quotas-count-kept-slabs-at-the-new-size.md) | Quotas count kept slabs at the new size |
| [1263](bug-1263-one-rack-name-in-two-zones.md) | A rack's name in two zones keeps pages on local disk |
| [1264](bug-1264-an-idle-volume-never-hears-of-a-new-zone.md) | An idle volume never hears of a new zone |
| [1265](bug-1265-a-second-rack-stalls-a-full-pool.md) | A second rack stalls a full pool |
| [1266](bug-1266-a-starting-agent-clears-its-own-swap.md) | A starting agent clears its own swap |
| [1270](bug-1270-removed-drop-in-outranks-the-owner.md) | After a stop, a reload still takes back a limit that the owner has raised |
| [1271](bug-1271-start-puts-an-old-limit-back.md) | A start of Spillway puts back a limit that the owner has replaced |
| [1272](bug-1272-stop-kills-a-unit-with-memorylimit.md) | `swap off` kills a unit that has a `MemoryLimit=` and no total |
| [1273](bug-1273-reload-kills-a-scope-with-a-drop-in.md) | After a stop, a reload kills a transient unit whose limit is in a drop-in |
| [1274](bug-1274-escaped-name-of-a-unit.md) | Systemd is not told of a unit whose cgroup has another name |
| [1275](bug-1275-later-throttle-outlasts-the-stop.md) | A stop leaves a unit throttled, if it got its `MemoryHigh=` while it was paged |
| [1277](bug-1277-reload-undoes-an-update-on-v1.md) | On cgroup v1, a reload after a stop undoes a runtime's update of the limit |
| [1278](bug-1278-udev-delays-swap-on-nbd.md) | On NBD, a read by udev keeps swap off for 30 s |
| [1279](bug-1279-later-throttle-with-a-resident-size.md) | After a stop, a reload throttles a unit with a resident size and a later `MemoryHigh=` |
| [1281](bug-1281-inner-siblings.md) | Two inner cgroups that share a limit get their whole container killed |
| [1284](bug-1284-inner-oom-group.md) | The adviser kills half of a service that has `memory.oom.group` |
| [1288](bug-1288-half-locked-huge-readers.md) | A job that has locked just over half its limit is killed as if it had locked all |
| [1289](bug-1289-unbraked-by-a-debugger.md) | A signal that waits for a process under a debugger lets a waiting container grow |
| [1301](bug-1301-a-repair-in-place-does-not-crowd.md) | A repair in place does not crowd a stripe |
| [1310](bug-1310-inner-neighbour.md) | A runaway in one inner service gets another service killed |
| [1311](bug-1311-inner-restarted-writer.md) | A writer that is started again and again gets its whole container killed |
| [1312](bug-1312-late-ban-on-writeback.md) | An owner's `memory.zswap.writeback = 0` is lost |
| [1340](bug-1340-kill-notice-needs-a-new-kernel.md) | Before Linux 6.9, the reason for a kill never reached the container's log |
| [1352](bug-1352-sleepers-are-never-woken.md) | On cgroup v1, a thread that fell asleep at the limit could sleep for good |
| [1370](bug-1370-page-outs-take-the-room-for-repair.md) | Waiting page-outs took the room that a repair needed |
| [1371](bug-1371-crowded-stripe-keeps-taking-writes.md) | A busy volume never left its crowded stripes |
| [1390](bug-1390-late-on-small-pages.md) | Without huge pages a large reclaim was late, and reported success |
| [1420](bug-1420-copies-fill-the-borrow-limit.md) | A coded volume at its borrow limit took no more writes, for good |
| [1422](bug-1422-joins-fill-holes.md) | Joining regions got a job killed within its total |
| [1440](bug-1440-cgroup-outlives-its-run.md) | `run` could end before its cgroup was removed |
| [1471](bug-1471-a-stalled-call-is-not-shown.md) | A page-in that stalled inside a system call was not shown |
| [1473](bug-1473-a-killed-agent-stayed.md) | In a full pool, a killed agent did not end |
| [1423](bug-1423-freed-parts-of-huge-pages.md) | A job that frees parts of joined regions is paged though it fits |
| [1722](bug-1722-a-drain-took-local-disk.md) | A drain took local disk while a donor was away for a moment |
| [1800](bug-1800-dead-pages-in-the-swap-cache.md) | A killed job's pages stayed in the swap cache, and so on donors |
| [2001](bug-2001-joined-memory-reads-as-zeros.md) | Joined memory read as zeros |
| [2002](bug-2002-old-disk-is-trusted.md) | A restarted agent trusts an old copy of its disk |
| [2004](bug-2004-forced-swap-off.md) | A forced `swap off` destroyed pages beside healthy donors |
| [2005](bug-2005-forget-asked-only-the-peers.md) | `forget` deleted the slabs of a host whose agent answered |
| [2006](bug-2006-old-records-released-the-only-copies.md) | A restored state folder was accepted after a drain, and released the only copies |
| [2007](bug-2007-memory-freed-before-the-map-is-saved.md) | A gathered slab's memory is freed before the disk knows where its pages lie |
| [2008](bug-2008-an-earlier-release-missed-a-moved-folder.md) | Going back to 2642cefe lost the pages on local disk, if `disk_directory` had changed |
| [2009](bug-2009-arguments-through-systemd-run.md) | `run` handed its job's arguments to `systemd-run` |
| [2010](bug-2010-joins-copy-what-a-fork-shares.md) | A join copied pages that a fork shared through swap |
| [2011](bug-2011-joins-revive-freed-pages.md) | A join revived pages that `MADV_FREE` had given back |
| [2012](bug-2012-joined-memory-counts-twice-after-a-fork.md) | After a fork, joined memory counted twice |
| [2013](bug-2013-joins-move-anothers-file.md) | A join moved another cgroup's tmpfs file into the container |
| [2018](bug-2018-attach-ignored-the-slices-limit.md) | Letting go killed a service whose slice had a limit |
| [2024](bug-2024-run-killed-as-it-starts.md) | A `run` that was killed as it started left a process for good |
| [2025](bug-2025-failed-open-killed-jobs.md) | An agent that was short of descriptors killed healthy jobs |
| [2026](bug-2026-donor-dies-of-sigbus.md) | A donor dies of `SIGBUS` under strict overcommit, or in a small tmpfs |
| [2027](bug-2027-unrelated-rmdir-fails-writes.md) | Any waiting `rmdir` made the server fail page-outs |
| [2029](bug-2029-sighup-during-the-start.md) | A `SIGHUP` during the start ended the agent for good |
| [2031](bug-2031-read-ahead-charges-files-to-the-agent.md) | Read-ahead of a mapped file was charged to the agent |
| [2033](bug-2033-the-upgrade-lifted-a-services-total.md) | The upgrade from 2642cefe left a paged service with no end to its swap |
| [2035](bug-2035-inherited-protection.md) | The policy paged out what an ancestor's `memory.min` protects |
| [2036](bug-2036-read-ahead-ignores-the-cpuset.md) | Read-ahead ignored `cpuset.mems` |
| [2037](bug-2037-hugetlb-pages-swell-the-agent.md) | Shared hugetlb pages swelled the agent |
| [2038](bug-2038-idle-container-over-its-size.md) | An idle container stayed up to 4 MiB over its resident size |
| [2041](bug-2041-reclaim-after-a-restart-frees-nothing.md) | A reclaim or a drain just after a restart is never carried out |
| [2042](bug-2042-restart-makes-saved-slabs-unsaved.md) | A restart makes whole slabs unsaved |
| [2046](bug-2046-heirs-keep-a-dead-volumes-slabs.md) | Heirs kept a dead volume's slabs for good |
| [2048](bug-2048-doctor-passed-a-pool-that-lends-nothing.md) | `doctor` passed a pool that could lend nothing |
| [2049](bug-2049-link-outlives-the-old-secret.md) | A call between donors outlives the old secret by 20 s |
| [2102](bug-2102-drain-never-ends-beside-a-hung-disk.md) | A drain never ends beside a hung disk |
| [2103](bug-2103-released-slabs-stay-on-a-disk-that-refused.md) | Slabs that are released while the disk refuses writes stay on it |
| [2104](bug-2104-no-reserve-where-the-disk-is-the-limit.md) | There is no reserve for repairs where the donors' disks are the limit |
| [2106](bug-2106-unusable-slab-folder-loses-parked-pages.md) | An agent that cannot use its folder of slabs calls them gone |
| [2107](bug-2107-restarted-donor-forgets-a-reboot.md) | A donor's restart forgets that a host has rebooted |
| [2108](bug-2108-mended-disk-never-takes-some-writes.md) | After a disk has refused writes for a moment, some slabs can never be saved |
| [2109](bug-2109-one-refused-write-condemned-a-local-slab.md) | One refused write condemned a slab on local disk for good |
| [2119](bug-2119-a-crowding-refill-is-not-logged.md) | A drain that put two copies into one rack was not logged |
| [2120](bug-2120-locked-file-was-not-counted.md) | `swap off` killed a container that had locked a file |
| [2121](bug-2121-pods-never-turned-swap-on.md) | After `swap off`, annotated pods were refused for good |
| [2122](bug-2122-attach-ignored-an-inner-limit.md) | Letting go killed at the limit of a cgroup inside the container |
| [2124](bug-2124-the-tier-fills-the-limit.md) | The compressed tier filled the limit, and the container was killed |
| [2125](bug-2125-pod-got-less-protection.md) | A pod that demanded three copies was paged with two |
| [2126](bug-2126-small-area-passed-for-room.md) | `swap off` checked no limit beside any swap of the host's own |
| [2127](bug-2127-a-resize-shrinks-the-allowance.md) | Raising a pod's limit got it killed within `spillway.total` |
| [2128](bug-2128-attach-ignored-nohup.md) | `attach` let go at a logout, even under `nohup` |
| [2141](bug-2141-listening-on-every-address-loses-pages.md) | Changing `listen` to the wildcard loses every page |
| [2143](bug-2143-cluster-down-stopped-at-a-missing-host.md) | `cluster down` left the hosts behind a missing one running |
| [2144](bug-2144-doctor-passed-pools-that-cannot-protect.md) | `doctor` passed pools that could not give the protection |
| [2145](bug-2145-restart-ignores-a-lower-lend.md) | A restart with a lower `lend` goes on lending all that it had |
| [2146](bug-2146-a-comment-became-the-operators-key.md) | A comment in the operator's key file became the key |
| [2147](bug-2147-one-dns-name-hid-all-peers.md) | One name in `dns` without hosts hid the hosts of all the others |
| [2149](bug-2149-cluster-up-after-a-crash.md) | `cluster up` after a crash destroyed the pages that were kept |
| [2151](bug-2151-changed-socket-disowned-the-swap.md) | After a restart with another `socket`, a host paged no job |
| [2154](bug-2154-top-hid-a-namesake.md) | `top --cluster` left out a host with the same name as this one |
| [2155](bug-2155-forget-deleted-a-volume-that-its-agent-disowned.md) | `forget` deleted a paused volume, after its agent came back with another name or address |
| [2180](bug-2180-never-cloned-was-guessed.md) | `never_cloned` was on by a guess |
| [2190](bug-2190-area-came-on-behind-swap-off.md) | An area could come on while `swap off` closed the server |
| [2200](bug-2200-status-lost-with-the-cgroup.md) | A cgroup that could not be removed replaced the job's exit status |
| [2201](bug-2201-monitor-waits-for-reclaim.md) | The monitor's only thread could wait for the swap device |
| [2202](bug-2202-margin-written-after-its-note.md) | A margin could be written after it had been dropped |
| [2210](bug-2210-donors-obey-any-charter.md) | Whoever has the secret can make a donor call any address, and hold unsaved pages |
| [2220](bug-2220-freed-page-tables-were-followed.md) | An entry of a freed page table was followed to any address |
| [2221](bug-2221-joins-pass-memory-high.md) | Joins passed `memory.high` by up to 12 MiB |
| [2230](bug-2230-two-attaches-counted-on-the-same-room.md) | Two `attach` commands let go at once, and one container was killed |
| [2231](bug-2231-fallocate-beside-faults.md) | A large `fallocate` failed if the job took faults meanwhile |
| [2232](bug-2232-job-left-its-callers-unit.md) | Under a trial, a job left its caller's unit |
| [2233](bug-2233-open-file-behind-a-chroot.md) | The open file of a program in a chroot was given up |
| [2234](bug-2234-look-for-users-of-swap-hung.md) | `cluster down` hung in its look for users of swap |
| [2235](bug-2235-failed-read-lifted-limits.md) | An agent that could open no file lifted its jobs' limits |
| [2245](bug-2245-hung-earlier-disk-blocks-a-donor.md) | A donor that is moved off a hung disk serves nothing |
| [2248](bug-2248-no-start-on-a-full-tmpfs.md) | An agent does not start once the tmpfs of its slabs is full |
| [2249](bug-2249-a-drain-waits-for-donors-that-refuse.md) | A drain never ended beside donors whose disks were full |
| [2251](bug-2251-disk-unfit-stays.md) | `disk_unfit` stays if the agent started on a read-only disk |
| [2253](bug-2253-disputed-rows-were-read-unpaced.md) | A repair whose witness was out of reach pulled four times `repair_rate` through the borrower |
| [2254](bug-2254-good-copy-is-erased.md) | An agent that is started on a good copy of its disk erases the copy's slabs |
| [2255](bug-2255-stamps-fall-behind.md) | Stamps fall far behind on a saturated disk |
| [2256](bug-2256-stalled-earlier-disk-loses-its-slabs.md) | After a stop, a stall of the earlier disk makes its slabs gone |
| [2259](bug-2259-copy-and-original-both-count.md) | A copied place and its original both count toward `park_limit` |
| [2263](bug-2263-page-outs-take-anothers-file.md) | The policy paged out pages of another cgroup's file |
| [2280](bug-2280-open-file-on-an-overlay.md) | A file that was open through an overlay was given up |
| [2281](bug-2281-force-without-iostats.md) | Without `iostats`, `swap off --force` never gave up |
| [2282](bug-2282-moved-process-is-evicted.md) | The agent kept paging out a process that had been moved out of its job |
| [2283](bug-2283-pages-in-the-hosts-own-swap.md) | `swap off` refused for pages in the host's own swap |
| [2284](bug-2284-attach-beside-a-read-only-folder.md) | `attach` could not let go if it saw the socket's folder read-only |
| [2285](bug-2285-shutdown-saw-itself.md) | Where `system.slice` is open, a shutdown never gave up a left file |
