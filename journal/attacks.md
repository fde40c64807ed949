# Attacks on the fixes

Three testers first looked for new bugs in b583d3d and the earliest fixes, and found 63 to 95 (but 91). Others, who had written none of the code, then
read each fix and tried to break it on real processes. Nearly all of that was on cgroup v1 and Linux 7.3; the first row was also run on 6.12 with cgroup v2.

| fixes | tried | found |
|---|---|---|
| 1, 2, 3, 7, 25, 26, 39, 42, 44, 45, 46, 65, 90, 96 | A model of 20 kinds of call in threads and `CLONE_VM` processes, with killed forks, pauses, ptrace storms, few descriptors, and attaching again and again. | 98 to 101 |
| 5, 6, 10, 12, 19 to 24, 36, 46, 47, 55, 57, 61, 69, 70, 81, 84 to 86, 94 | All donors killed in mid-write; old, foreign, truncated and swapped disks; garbled traffic beside reclaims; clients that leave; few descriptors. | 102 to 114 |
| 4, 9, 11, 17, 18, 27, 29, 30, 37, 40, 73, 91 | A model of shared memory, kills inside `MADV_REMOVE`, 78 cores, and passed descriptors. | 115 to 119, 123 to 125 |
| 43, 48, 49, 50, 54, 56, 59, 77, 79, 80, 96, 97, 100 | Calls under stops, mutexes in every kind of memory, paused and killed pagers and watchdogs during loans. | 120 to 122, 126 to 131 |
| 105, 107, 110, 113, 114, 116, 122 | Time namespaces, clones, hidden boot ids, long names, slow disks. | 132 to 138 |

Three more testers then looked at 233727e, one of them mostly on 6.12 with cgroup v2, and others again attacked each new fix.

| fixes | tried | found |
|---|---|---|
| 65, 70, 81, 103, 149, 150, 160 | 124 random trials with 1,740 losses of donors; slow links, and calls that reach the wrong donor. | 149, 150, 160, 174, 175, 191 to 193 |
| 8, 15, 38, 41, 42, 44, 51 to 53, 59, 64, 92, 116, 117, 120, 121, 123 to 127, 130, 137 | Real runtimes and databases under faults, sanitizers, sandboxes, 100 of stress-ng's stressors, and transfers under stops. | 144 to 146, 151 to 153, 163, 164, 170 to 173, 178 to 182, 187 |
| 60, 66 to 68, 71, 72, 74, 82, 83, 87 to 89, 102 to 104, 108, 109, 111, 112, 132, 133, 135 | The operator's procedures word for word, with hung disks, Serf, backups, runc and the upgrade from b583d3d. Those on 83 and 135 were weak. | 142, 143, 154 to 156, 162, 166, 167, 176, 188, 194 |
| 57, 70, 93, 106, 113, 149, 150, 161, 165, 167, 174, 175, 192, 193 | False signs of a reboot, mixed builds, suites and slab sizes, bad sectors, and a rolling upgrade from 233727e and back. | 195 to 198, 200, 201, 214 |
| 43, 50, 64, 78, 97, 98, 101, 127, 128, 178, 184, 186, 187, 189, 190 | A random model with locked memory and killed sharers, on both kernels. | 202, 209, 210, 219, 220, 223 |
| 30, 46, 49, 54, 58, 138, 143, 144, 157, 166, 177, 179, 181, 194 | 203 cores checked by address, job control during loans, and pods. | 203 to 206, 208, 217, 218, 221, 225, 226 |
| 15, 27, 38, 59, 77, 124, 145, 151, 152, 163, 164, 170, 171, 173, 178, 182, 191, 212, 215, 216, 227 | Setuid canaries, filters, rings and transfers under stops. | 211 to 213, 215, 216, 222, 224, 227 to 229, 231 to 236 |
| 113, 217, 221, 226 | A real 6.12 guest that is reset, suspended and cloned, on four file systems; cores with 70,000 mappings. | 238, 239, 241 |
| 191 to 193, 196, 202, 209, 210, 219, 223 | A random model with sharers, spawns and a debugger, on 7.3 only. | 237, 240 |

Three more looked at 7fd321d: at the promises, at the pager with real runtimes, and at the operator's tools. Five others attacked the fixes that followed.

| fixes | tried | found |
|---|---|---|
| 48, 183, 185, 199, 225, 233, 235, 236 | Allocators, runtimes and databases; sealed mappings, large read-ahead and a helper that steps aside. That on 185 was weak. | 248, 254, 255, 257, 261, 262, 265, 270 |
| 31 to 35, 113, 238, 239, 241, 242 | Relays, false Serfs, hostile borrowers, late disks, spoiled codes, and a 6.12 guest that is reset. | 249 to 253, 256, 258 to 260, 263, 264, 266 to 268 |
| 27, 44, 64, 98, 124, 237, 240, 243, 257, 261, 271 | Self-checking loads with splices, spawns and stopped helpers, and real gdb. | 271, 284, 286 |
| 113, 169, 198, 246, 249, 263, 266, 267 | Doubles, NAT, swap in a guest, 4,095 deaths, and old and new builds mixed. | 274 to 278, 282, 283, 285 |
| 59, 77, 151, 170, 171; lightly 101, 248, 265, 270 | Signals, debuggers and runtimes under forced stops. The new way of stopping was undone for what this found. | 287 to 289, 291, 292 |
| 44, 101, 178, 189, 224, 273, 290 | Joins and exits, delegated cgroups, and a stopped helper on 6.12. | 290, 296, 299, 300 |
| 30, 62, 266, 277, 295 | Two generations of late slab files with rollbacks; threads, filters and shared descriptors beside a changed PID namespace; 227 crashes. | 301, 302 |

Three more looked at 32d0031, and six others attacked the fixes that followed. The machine's load was 100 to 500, and most scenes ran once or a few times.

| fixes | tried | found |
|---|---|---|
| 151, 262, 285, 296, 299, 301 | Odd set-ups of processes on both kernels; five-level paging, swap and servers in a guest. | 313 to 315, 318 to 321, 323, 324, 327 |
| 14, 16, 252, 253, 256, 258, 276, 282, 293, 294, 302 | Ids that outlive their process, routes that go, upgrades from b583d3d and 7fd321d, and the operator's procedures under load. | 308 to 310, 312, 316, 325, 326, 341 |
| 178, 284, 286, 297, 311, 322, 327, 330 | Rings, debuggers and deaf pagers under `run`. That on 27 and 124 did not reach its race. | 329 to 331 |
| 298, 300, 305, 312, 317, 326 | Slow disks that hang or die, six mixes of capabilities and filters, processes that move. The hostile races were not repeated. | 332 to 334 |
| 62, 64, 101, 189, 255, 303, 323 | Allocators and Go on 6.12, briefly; locked growth; 30,000 mappings. | 335, 338, 339 |
| 313, 314, 318, 321, 325, 329, 331 to 334, 337, 340 | Bursts beside locked memory, lifted limits, and the first cases again. | 337, 340, 342 |
| 77, 297, 338 | Streams checked byte for byte through 3,500 moves, and 132 on 6.12; 21 crowded runs of the tests of stops. That on 338 was weak. | Nothing |
| 336, 342, 344 | 710 starts amid 73 restarts of old and new agents; bursts; forced losses of priority. | What is left of 342 |

**Only read, or only their first case run again:** 13, 28, 63, 75, 76, 95, 99, 115, 118, 119, 129, 131, 134, 136, 141, 142, 146 to 148, 153 to 156, 158, 159, 162, 168, 172, 176, 188, 195, 200, 203 to 206, 208, 211, 214,
220, 222, 229, 230, 232, 234, 244, 245, 247, 250, 251, 259, 260, 264, 268, 269, 274, 275, 278 to 280, 283, 304, 307 to 309, 320, 324.

**Not attacked:** 306, 316, 335, 341, 345.

## The fixes after bca17be

Someone who had written none of them tried these on real processes, with cgroup v1 and Linux 7.3, on three crowded cores. No volume held over 260 MiB.

| fixes | tried | found |
|---|---|---|
| Revival, 20, unparking | 73 random trials of 30 s or more, with three clients that checked every read, write, trim and `NO_HOLE`. They had 914 rounds of faults and 2,344 kills of the device, with 2, 3 and 4+2, `write_behind`, `unsaved_floor`, `park_limit = 0` and `disk_limit = 0`. Donors were killed, restarted or paused, or all reclaimed, while the device ran, was paused or was dead, also past its lease. Each trial ended with the accounts and the freeing of all slabs. 12 had donors of bca17be, and 9 its device. | Nothing |
| Revival | A full tmpfs; another `--size`; a path that goes away; a copied folder. 200 calls with one epoch, each cutting off a write, to our donor and to bca17be's. | 348, 349 |
| 20 | All holders at once on throttled disks; frozen and shut-down file systems; a second reclaim while one is late; lateness ended by `lend`, a trim, a kill, a drain and room elsewhere. | Nothing |
| 113, `forget` | Doubles of a lasting volume; writes and a reclaim after a double, and a restart after a reboot, on donors without disks; paused and dead lasting volumes across restarts of their agent; eleven mistyped names; agents of bca17be; two hosts with one name. | 350 |
| Unparking | Disks that hold only what is lent, with cuts, pauses, kills, six reclaims in a row and rolling restarts; a tight `borrow_limit`; slab files of bca17be. | 351 |
| Leaving local disk | 4+2 at peak load, with room first on one donor, then with one paused, and one killed. 240 MiB left in 6 to 7 s. | Nothing |
| A full pool | fio with deep queues; scattered trims. | 346, 351 |
| `job_cpu_seconds` | Orphans by `setsid`, `runuser`, `setpriv`, a PID namespace and an ignored `SIGCHLD`. | Only the documented gap: an orphan that runs with another effective user was missed, 0.006 s for 1 s |
| 311, 98, 27, 124, 170 | gcc, a leak check, gdb, strace, Valgrind, Node.js, Java, Go, Python's pools and spawns, Perl's threads, git, xz, busybox and `unshare`. DuckDB, Polars, pandas, Redis, its background save, the JVM and Go, at 8% of their size, with a donor killed. Memory of each protection, also across forks. The rules for `clone`, `vmsplice` and `recvmmsg` were only read. | 347, 352 |

While the file systems of both holders were frozen, reads of parked pages waited for the thaw, as they do on bca17be.

## Leads that nobody has followed

- Under `attach`, with a thread that toggles `mlockall(MCL_ONFAULT)`: one hang of 30 s, and one stall of over 20 s, in some 30 runs. It may have been bug 189.
- A crash just as `attach` let go gave a whole core that says it is incomplete, once in 21. An `exec` has logged a false "died while the pager was attaching", which could not be provoked again.
- In `disturb`, a forked child once waited 13 s for room, and in `losses` some workers stood still for 10 to 19 s. Both were before the fix of bug 257, which may explain them.
- On 6.12 with `shmem_enabled=within_size`, one run on crowded cores stalled for 20 s.
- With about 1,500 threads, eviction fell to 1 MiB/s. Forty sleeping children of a 90 MiB parent under 64 MiB had not ended after 25 s, on a loaded machine.
- Under a pager that has a seccomp filter, a forked child whose own filter traps `ioctl` died of `SIGSYS`, which it did not on 7fd321d. That is of the kind of bug 38.
- By reading: a program could rewrite a filter that the pager installs past its own, and so outrank a verdict of `SECCOMP_RET_TRACE`. See bug 305. That was not tried, but a referral does so with no rewriting: bug 343.
- By reading: a neighbour that could be made to hold a container's name at the right address would be taken for its process.
- By reading: a first spill while the agent is down, and then a power cut, leaves no record on the disk.
- By reading: VFIO pins pages as AF_XDP does (313), and a library that signals each thread of `/proc/self/task` and waits should hang on the helper.
- One pinned page keeps its whole huge page resident. Enough of them should get a container killed.
- In a loaded 6.12 guest, containers of 32 MiB paged out only 1 to 2 MiB/s, and fork bursts beside 80 of 128 MiB locked twice outlasted 50 s, where 32d0031 took 43 s once.
- With `disk_limit = 0` and donors' disks of 100 to 200 KB/s, 45 MiB were sent for 0.75 MiB that were acknowledged.
- The hook fails with "No such file" under a cgroup whose name is not UTF-8.
- KVM's memory is untested.

## Since 91c9fce4

Three checks, by models that had not written the code, took the core, the ways in and the operator's tools of 91c9fce4. They found 36 bugs (2101 to 2155) and no wrong byte; a record of 10.6 million pages under 1,425 random faults showed no loss.
Five more then attacked the fixes, for about half an hour each.

| fixes | losses found | other regressions | other finds |
|---|---|---|---|
| Swap off, `run`, `attach` and the monitor | 2233 | 2231, 2232, 2234 | 2230, 2235 |
| The same again, with the repairs | 2280 | 2281 to 2286 | |
| Donors' restarts, upgrades and drains | 2246 | 2245, 2247 to 2251 | 2252 |
| The same again, with `forget` and the witness | 2254, 2256, 2257, 2258 | 2253, 2255, 2259 | |
| Joins, advice and allowances | | 2231 again, 2266 | 2261 to 2263, 2265 |

Every attack found something, so the last repairs should be attacked too. Nobody but its author has tried the fixes of 2256 to 2259, 2261 to 2266 or 2280 to 2285.
These were only read, or not reached: 1473, 2001 on a faulty kernel, 2006, 2009, 2024, 2027, 2029, 2036 to 2038, 2120 to 2125, 2127 to 2129, 2143 to 2147, 2151, 2153 to 2155, 2180 and 2190.

Leads that nobody has followed:

- A stale place on a read-only earlier disk may outrank a current one that has no stamp yet.
- A disk that turned read-only just after a write once kept a restarted agent from stopping.
- A gathered slab whose spare place precedes its first is saved again, or torn, at each restart.
- An earlier or wildcard slab folder that cannot be used is passed over with no message.
- Kept slabs on a tmpfs of a set size may keep an upgraded agent from starting.
- On Linux 7.3, a takeover on NBD once failed a page-out.
- A device that is revived with `--protection 3` keeps two copies, in silence.
- Three copies once stayed 2 MiB past `borrow_limit`. `host_limit` and `volume_limit` leave no reserve.
- `spillway.total` may pass `total_multiple`. Hundreds of `run` at once may meet the limits of D-Bus.
- `reload` neither applies nor names a change in `serf_auth_file`, and `host-swap` misreads settings with tabs.
