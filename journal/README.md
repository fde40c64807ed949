# The journal

One file for each decision: the problem, what was tried, the numbers, and the wrong guesses. A figure
is that of the version and the machine that its file names. [`docs/`](../docs/architecture.md) says how
things are now.

The userfaultfd pager [has been removed](removing-the-pager.md). Its entries stay, and the files that they name are in commit 2642cefe.
Older ones use its earlier names. Room, warden, census, brake and guardian are now the memory budget,
limit monitor, process scanner, throttle and watchdog; to adopt, watch and hold are to attach, register and stop
with ptrace; a sweep, departure and vetting are a region reclaim, eviction batch and reference check; a shadow,
sentry and lone fault are a pinned handler, the starvation monitor and a random fault; and the doorbell, nursery
and anchor are the fork barrier, freezer cgroup and descriptor keep-alive. Elsewhere, a volume's home is now its primary donor,
an obituary a release message, and a signpost a read route; the undertaker and scout are the reaper and container discovery.

**[The bugs](bugs.md)** have a list of their own, with the open ones first.

## Results

| | |
|---|---|
| [time-budget](time-budget.md) | Where the main job's time goes, beside the least that it could take. |
| [swap-first-timings](swap-first-timings.md) | The swap engine against the pager, and three settings, each alone. |
| [larger-folios](larger-folios.md) | Why the whole host gets 64 KiB huge pages while swap is on, and what that costs. |
| [compressed-tier](compressed-tier.md) | How zswap is sized and charged, and why it is off by default. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the correctness fixes cost the engines. |
| [engines](engines.md) | Before those fixes: engines at the size of a real job, against each target. |
| [speed](speed.md) | Before that: small programs against the first version, and against each aim. |
| [engine-benchmark](engine-benchmark.md) | Measuring with real engines of 4 to 7 GiB, and where commit aa5b859 stood. |
| [bound](bound.md) | How few page-ins would do: the policy against Belady's optimum, and how much of its read-ahead is wasted. |
| [device](device.md) | What one page costs, beside raw TCP and nbdkit. |
| [full-pool-blocks-nbd](full-pool-blocks-nbd.md) | How NBD reads and trims get past writes that wait for room. |
| [storms](storms.md) | Reclaims, herds and a lost rack, with real processes. |
| [fleet](fleet.md) | The same on 2,400 simulated hosts. |

## The swap engine

| | |
|---|---|
| [removing-the-pager](removing-the-pager.md) | Why there is one engine, what users lose, and how a running pager gets through the upgrade. |
| [default-engine](default-engine.md) | Why swap is the default, which hosts only lend, and what the change costs. |
| [swap-server](swap-server.md) | Who restarts the server, and who turns swap on and off. |
| [transports](transports.md) | ublk and NBD devices that outlive their server, and a hundred kills on each transport. |
| [loop-over-fuse](loop-over-fuse.md) | A block device that outlives its server, without ublk or NBD. |
| [block-speed](block-speed.md) | What a request to a kernel device costs, and what each change gained. |
| [large-requests](large-requests.md) | When the kernel may merge requests, and the bound on what the queues hold. |
| [large-transfers](large-transfers.md) | What bounds 2 MiB transfers, the levers tried, and an earlier study of the lone read. |
| [page-path](page-path.md) | What a read costs under real jobs: joined reads, the server's priority, and one thread for all areas. |
| [swap-data-path](swap-data-path.md) | From a swap request to a donor and back: the roofline, each lever alone, and why there are four areas. |
| [adviser](adviser.md) | How the swap engine holds a limit and a total, with no OOM kill and no limit left lowered. |
| [gate](gate.md) | Whether `memory.max` may be left to its owner: not by itself. No job was killed with MGLRU off, `memory.high` 1/16 lower, a reader of `memory.stat`, and a `swap_size` that covers all allowances. |
| [owners-limits](owners-limits.md) | What replaced the adviser: the kernel enforces and kills, and Spillway keeps only a margin. The entries on the adviser name files of commit 5f660645. |
| [bugs-of-the-adviser](bugs-of-the-adviser.md) | Which of the open bugs that fixed, which became the kernel's ordinary behaviour, and which got worse. |
| [no-page-can-leave](no-page-can-leave.md) | Why `memory.max` stands at the total, and why cgroup v1 freezes a container when swap is full. |
| [reclaim-ahead](reclaim-ahead.md) | How much the adviser keeps free, with how many threads, and what that has and has not gained. |
| [policy](policy.md) | Choosing what leaves from page tables, what each change gave, and the levers not yet tried. |
| [unused-fetches](unused-fetches.md) | Letting fetched pages leave again, a replay of real page tables, and the levers that gave nothing. |
| [swap-read-ahead](swap-read-ahead.md) | Reading ahead, paging out behind loops and early aging under the swap engine, each with its gain. |
| [renewing-areas](renewing-areas.md) | Freeing dead pages where no sweep can, with `swapoff` and `swapon`. |
| [sweep](sweep.md) | Freeing the swap slots that the kernel does not discard. |
| [swap-engine-tried](swap-engine-tried.md) | What a user who wrote none of it tried, and what broke. |
| [swap-engine-checked](swap-engine-checked.md) | Whether the hazards, the review's cases, the audit and the soak hold the swap engine too. |

## The former pager: being right

| | |
|---|---|
| [getting-into-a-process](getting-into-a-process.md) | Taking pages from a program while it maps, unmaps and forks. |
| [what-the-kernel-does-not-tell](what-the-kernel-does-not-tell.md) | Guard regions and core dumps. |
| [refusing-calls](refusing-calls.md) | Ending silent wrong bytes by refusing a call, or by keeping memory resident. |
| [restricted-rings](restricted-rings.md) | Paging programs that use io_uring. |
| [asking-before-reading](asking-before-reading.md) | Knowing what a call did, and when, before its thread can go on. |
| [cpu-cap](cpu-cap.md) | Capping the pager's processor time. |
| [job-cpu-time](job-cpu-time.md) | Counting a job's processor time, with its orphans'. |
| [holding-the-limit](holding-the-limit.md) | Growth that the pager cannot gate. |
| [cgroup-v2](cgroup-v2.md) | Why `memory.high` is not a brake. |

## The former pager: being fast

| | |
|---|---|
| [data-path](data-path.md) | Serving faults and batches in parallel, and keeping clean pages clean. |
| [first-burst](first-burst.md) | Having slabs ready when a job first passes its limit, and where its threads wait after that. |
| [read-ahead](read-ahead.md) | Measuring how much of what is fetched is used. |
| [victims](victims.md) | Learning which signs of coldness a program lives up to. |
| [replacement](replacement.md) | The policy before those two, tuned on programs of 1 GiB. |
| [pointer-walks](pointer-walks.md) | Reading the next faults out of the program's own arrays. |
| [small-changes](small-changes.md) | Sixty changes too small to time one by one, tried all at once. |
| [fault-path](fault-path.md) | On whose core a fault is served. |
| [first-touches](first-touches.md) | Memory that is freed and touched again, and mappings that live for a moment. |
| [store-lock](store-lock.md) | Taking faults and sealing off the volume's lock. |
| [shared-memory](shared-memory.md) | Paging anonymous shared mappings, why not the other kinds, and why not by swap. |
| [compressing-page-outs](compressing-page-outs.md) | LZ4 before sealing: built, measured and removed. |
| [huge-pages](huge-pages.md) | Whole regions as huge pages, and then first touches alone: built, measured and removed. |

## Volumes and donors

| | |
|---|---|
| [freeing-slabs](freeing-slabs.md) | What bounds the return of slabs, and which memory can outlast an agent. |
| [donor-to-donor](donor-to-donor.md) | The design for three copies in memory, and how fast a donor can send and checksum slabs. |
| [lasting-slabs](lasting-slabs.md) | Where slabs lie so that they outlast the agent, and the floor of a donor's disk. |
| [dead-hosts](dead-hosts.md) | Freeing the slabs of hosts that are dead or have rebooted. |
| [keys](keys.md) | Ranges of protocol versions, and keys for volumes and hosts. |
| [refilling-seats](refilling-seats.md) | How a volume has its donors repair its copies, and why two copies are still read once. |
| [tiers](tiers.md) | What replaced the grades, repair in place and mixed slab sizes, and what that gave up. |
| [peers](peers.md) | How donors copy slabs and leave stripes, where that differs from the design, and the referee. |
| [lasting-state](lasting-state.md) | Reviving a volume whose process was killed. |
| [swap-fence](swap-fence.md) | Keeping swap from all that is not opted in, and turning it off with the service. |
| [host-out-of-memory](host-out-of-memory.md) | A kill in place of a hang, also under a flood of unread sockets. |
| [stripes-and-moves](stripes-and-moves.md) | One way to store pages, and one way to move them. |
| [protection](protection.md) | Why two copies are the default. |
| [sealing](sealing.md) | The cipher for pages, and the signature on frames. |
| [placement-and-recalls](placement-and-recalls.md) | Choosing donors, and who lets go of a slab first. |
| [racks-and-zones](racks-and-zones.md) | Reading within the rack, and a failure domain above it. |
| [slow-donors](slow-donors.md) | Timing donors, and going round one that stalls. |
| [slow-disks](slow-disks.md) | Writing less behind, and going round a slow disk. |
| [one-slow-disk](one-slow-disk.md) | Parked reads and repairs that stayed with the slowest disk. |
| [unparking](unparking.md) | Bringing parked slabs back in place, so that writes need no new room. |
| [leaving-local-disk](leaving-local-disk.md) | Why pages stayed on local disk at peak load. |
| [giving-slabs-back](giving-slabs-back.md) | The slack that a volume keeps after scattered discards. |
| [pages-before-room](pages-before-room.md) | Late reclaims, doubles, and forgetting a host. |
| [remote-memory](remote-memory.md) | Keeping page-outs off donors' disks, and why that is not the default. |
| [write-behind](write-behind.md) | Saving last copies before anybody asks. |
| [polling](polling.md) | When a donor polls, and why a volume has a home. |
| [losing-the-home](losing-the-home.md) | Keeping faults quick when that donor dies, or answers late. |
| [bulk](bulk.md) | Sending pages without a copy, and what donors spend. |
| [refusals](refusals.md) | Donors that refuse, and donors that hang up. |
| [headroom](headroom.md) | When a donor takes its memory back by itself. |

## Operating

| | |
|---|---|
| [local-loans](local-loans.md) | Showing a program its total, lending to a host's own containers, and having that back in 2 s. |
| [containers](containers.md) | Who starts a container's pager. |
| [kubernetes](kubernetes.md) | Annotations, the DaemonSet, and what the kubelet counts. |
| [ways-in](ways-in.md) | Why pods opt in through NRI, and everything else by a slice; stopping, and the upgrade. |
| [membership](membership.md) | Following Serf. |
| [maintenance](maintenance.md) | Drains, rotation of the secret, and counters. |
| [security](security.md) | What a review found, quotas, and fuzzing. |
| [freeing-slabs](freeing-slabs.md) | What bounds the return of slabs, and which memory can outlast an agent. |
| [donor-to-donor](donor-to-donor.md) | The design for three copies in memory, and how fast a donor can send and checksum slabs. |
| [keys](keys.md) | Ranges of protocol versions, and keys for volumes and hosts. |

## Checking

| | |
|---|---|
| [judging-the-pager](judging-the-pager.md) | Proving that a test's pages were out. |
| [stalls](stalls.md) | Waits that never ended, and how the next is noticed. |
| [unexplained-failures](unexplained-failures.md) | Hunting failures that were seen once or twice. |
| [test-schedule](test-schedule.md) | Which tests may run side by side, and on which cores. |
| [small-machines](small-machines.md) | What `make test` takes on two cores, and on a fresh Debian. |
| [simulation](simulation.md) | Simulating faults, and knowing that the checks can fail. |
| [independent-check](independent-check.md) | What clients got while hosts failed, held against each promise. |
| [promise-checks](promise-checks.md) | Every run of `make promises`, and what it found broken. |
| [what-a-deletion-rests-on](what-a-deletion-rests-on.md) | Every way by which slabs are deleted, and the proof that each needs. |
| [attacks](attacks.md) | Which fixes testers tried to break, and what they found. |
| [limits-checked](limits-checked.md) | What a user of the manual found in waiting, renewal, huge pages and read-ahead. |
| [stricter-referee](stricter-referee.md) | What the simulator no longer excuses. |
| [weakened-promises](weakened-promises.md) | A verdict on each promise that was narrowed, and each fault test that was eased, up to ac820ce. |
| [test-changes](test-changes.md) | Whether each test that changed beside a fix is as strict as before. |
| [separate-machines](separate-machines.md) | The same on 24 virtual machines, and scaling to 128. |
