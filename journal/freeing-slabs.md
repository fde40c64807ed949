# Freeing 40 GB of slabs

Two questions. Why was a reclaim [late without huge pages](bug-1390-late-on-small-pages.md)? And can slabs lie in shared memory that is never swapped and outlasts the agent,
as [three copies in memory](donor-to-donor.md) need, and still be freed in under 1 s?

**Method.** `spillway_bench freeing --size 40000000000 --backing KIND --threads N` fills slabs of 32 MiB, and frees them at real-time priority, as a reclaim does.
Linux 7.3, cgroup v1, one NUMA node, 18 virtual processors of a 2.1 GHz Xeon. They were busy, with a load of 40 to 85 from ordinary processes. Single runs.
The files and segments have no names, and the process that filled them frees them.

## Seconds to free 40 GB

| small pages | 1 thread | 4 | 8 | 16 | `--backing` |
|---|---|---|---|---|---|
| anonymous, locked: the donor before | 5.07 | 2.67 | 1.90 | 1.87 | `anonymous --lock` |
| anonymous, not locked | 2.29 | 1.27* | 1.25* | 1.23* | `anonymous` |
| tmpfs with `mlock`, a file for each slab | 4.92 | 1.69 | 1.87 | 1.95 | `files --lock` |
| tmpfs with `noswap`, a file for each slab | 4.97 | 1.11 | 1.00 | 1.01 | `files` |
| the same, holes punched in one file | 5.99 | | 3.79 | | `holes` |
| ramfs, a file for each slab | 4.47 | 1.01 | 0.77 | 0.84 | `files` |
| System V with `SHM_LOCK`, a segment for each slab | 4.34 | 1.02 | 0.86 | 0.85 | `segments` |
| the same, 45 minutes earlier | | 1.85* | 1.38* | 1.52* | |

\* 40.8 GB. The anonymous ones are from a throwaway program with the same calls.

| huge pages | 1 thread | 4 | 8 | 16 | |
|---|---|---|---|---|---|
| anonymous, locked: the donor by default | | 0.077 | | | `anonymous --lock --huge` |
| tmpfs with `noswap,huge=always`, a file for each slab | 0.198 | 0.057 | 0.037 | 0.027 | `files` |
| the same, holes punched in one file | 0.177 | | 0.238 | | `holes` |
| the same files, with `mlock` too | | 0.070 | | | `files --lock` |
| System V, made huge by `MADV_COLLAPSE` | | 0.052 | | | `segments --collapse` |

A memfd is a tmpfs file that cannot have `noswap`, and ends with its last descriptor, so it was not timed apart.

## The roofline

Small pages are bound by two of the kernel's locks, not by threads. Beyond four to eight, more only spin: 16 use twice the processor time of 8, for the same wait.

| in a profile of | the zone's lock on its free lists | the cgroup's lock on its LRU lists | uncharging the cgroup |
|---|---|---|---|
| anonymous memory, not locked | 46% | 16% | 2% |
| the donor before | 22% | 57%, of which 35 to unlock pages | 1% |

The zone's lock allows 30 to 50 GB/s here. The same run gave both ends at different times; the likely reason is how scattered the free lists were, which was not checked.
A locked mapping allows 15 to 21 GB/s. Punching holes takes the file's own lock, so one file is little faster on eight threads than on one.

## What the donor does now

The first guess was that four threads were too few. But locked anonymous memory reaches only 1.9 s on any number, with nothing left for the reclaim itself.

| option | |
|---|---|
| **Segments with `SHM_LOCK`, where huge pages are off** | Chosen. It needs the privilege that `mlockall` needs, and no mount. Each of eight workers has its own segments, of 1 GiB, since a host allows only 4,096. |
| Do not lock the slabs | Two hosts could then swap each other's slabs, and wait for ever. |
| `MADV_COLLAPSE`, or a tmpfs with `huge=always` | Either gives huge pages despite `transparent_hugepage=never`. The first overrules the operator and fails under `PR_SET_THP_DISABLE`; the second belongs with slabs that outlast the agent. |
| Pin the pages through io_uring | They stay on the LRU lists for reclaim to scan, and stop compaction. Not tried. |

A real agent that was denied huge pages lent 38 GiB to 500 callers, which released each slab when asked. Runs took turns.

| | seconds until the system had it |
|---|---|
| before | 2.50, 2.49; earlier 2.46, 2.16 |
| now | 1.12, 1.22, 1.30 |

**What is left.** A host that has huge pages turned on, but is too fragmented to give any, still lends locked anonymous memory, and needs about 1.9 s on eight threads. That was not tried.
And slabs that are let go only at `reclaim_deadline` have 0.4 s left, enough for 12 GB of small pages. Either reclaim says that it was late.

## Who is charged, and what is swapped

In guests with cgroup v2 and swap, on Linux 6.1 and 7.3, one process filled 32 MiB and exited. Its cgroup was then told to reclaim, and a process in another cgroup wrote to the same memory.

| | swapped once its process had gone | charged to |
|---|---|---|
| tmpfs with `mlock` | **yes**, 15 MiB | the first cgroup |
| tmpfs with `noswap` (not in 6.1) | no | the first cgroup |
| ramfs | no | the first cgroup |
| System V with `SHM_LOCK` | no | the first cgroup |

Under a limit of 16 MiB each kind got its writer OOM-killed, and the memory stayed charged. A tmpfs with `huge=always` gave huge pages on both kernels under `transparent_hugepage=never`.

## What this means for slabs that outlast the agent

- **The aim of 1 s is met** on huge pages, 25 times over. On small pages it is at the kernel's limit, 0.8 to 1.4 s: inside the promise, but then a slab must be freed as soon as it may go, not at a deadline.
- **Use a tmpfs of its own, with `noswap,huge=always`, and a file for each slab.** It then replaces both kinds of memory that the donor has today. Keep the header out of the slab's file, or it costs a huge page.
- Linux 6.1 has no `noswap`. There, named segments with `SHM_LOCK` and `MADV_COLLAPSE` do as well, but for the limit of 4,096 and the IPC namespace. A ramfs does too, but never has huge pages.
- `mlock` is of no use: it ends with the agent, which is when the slabs must stay. An agent that locks all its memory must also unlock the slabs' mappings, or small pages take twice as long.
- Slabs stay charged to the cgroup of the agent that first touched them, and killing an agent frees none. So that cgroup must have no `memory.max` below the offer, a new agent's own counters miss what it inherits,
  and something must free the slabs of an agent that does not come back.
- Reading a hole in shared memory allocates a page, a huge one on that tmpfs. A save that was abandoned must stop reading before its slab is freed, or the file be unlinked rather than punched.
