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

**Only read:** 8, 13, 14, 28, 31 to 35, 38, 41, 51 to 53, 58, 63, 66, 67, 75, 76, 78, 82, 87, 88, 92, 95, 99, 101 to 103, 108, 109, 111, 112, 115.

**Not attacked:** 15, 16, 60, 68, 71, 72, 74, 83, 89, 104, 117 to 121, 123 to 127, 130 to 133, 135, 137, and the last changes for 30 and 44.

## Leads that nobody has followed

- Under `attach`, with a thread that toggles `mlockall(MCL_ONFAULT)`: one hang of 30 s, and one stall of over 20 s at the hard limit, in some 30 runs.
- A job with 1,000 sleeping threads and a robust mutex took 49 s, against 18.5 s before; one run each.
- By reading: KVM's and AF_XDP's memory are untested.
