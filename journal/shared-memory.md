# Paging shared memory

PostgreSQL keeps its tables in `shared_buffers`, one anonymous shared mapping. At 20% over, that alone was more than
the limit, and the container was killed for being full of what could not be paged.
The documents say how it works now. This says why.

## Ourselves, or the kernel's swap

The kernel can swap every kind of shared memory, knows every mapping and every pin, and has accessed bits. On
correctness it wins outright. We still page the anonymous kind ourselves:

| | swap | the pager |
|---|---|---|
| Covers | all kinds | anonymous mappings only |
| Whose it is | The host's. A swap area cannot be given to one cgroup, so pages of all containers mix in one volume, and its loss harms them all. | One container's, freed when that ends. |
| Remote memory | Only through a block device that a process serves, which needs memory in order to free memory, and can hang the host. | As for private pages. |
| Beside the pager | Both would reclaim under one limit. The pager keeps a reserve free, so the kernel would never reclaim of itself, and `memory.reclaim` cannot be told to take only shared pages. | One ranking of all regions. |
| Speed | [On seven hard programs](speed.md#against-kernel-swap), swap to our own device was cut off at eight times on five. To a local disk it took 2.0 to 6.8 times as long. | Below. |

We did not time PostgreSQL under swap. For a container whose System V segments or tmpfs files alone exceed its limit,
local swap without Spillway is the remedy that remains.

## Which kinds

A page that is out is a hole in a tmpfs file, and whatever reaches the file other than through a registered mapping
takes the hole for zeros.

- **tmpfs files and memfds** have descriptors, which can be sent anywhere. `read` gives zeros for a hole and `write`
  fills the rest of its page with them, and neither asks a userfaultfd. They stay resident.
- **System V segments** were meant to be covered, and the manual page of `userfaultfd` names them. But
  `UFFDIO_REGISTER` on one gives `EINVAL` (Linux 7.3): its mapping has operations of its own, so the kernel does not
  take it for tmpfs. We could map the segment's file in its place, but `shmdt` would then fail, and any process in the
  IPC namespace, such as another container of the pod, could still `shmat` it and read zeros unseen. They stay resident.
- **Anonymous mappings** have no name and no descriptor. Only fork, `mremap` and `remap_file_pages` make a new mapping
  of one. The first two pass the registration on, and the third is banned.

Replacing the mapping with one of a FUSE file that the pager serves would hand all the races to the page cache. It
would also put a process in the kernel's way to free memory, and write every dirty page out twice a minute. Not built.

## Taking a page away

`UFFDIO_MOVE` takes only private pages, and it is what makes private eviction safe: it is atomic, and it refuses a
pinned page. Punching a hole is atomic too, but destroys the page and refuses nothing.

| for | way | |
|---|---|---|
| the last store | Write-protect, copy, punch. | Wrong if one mapping is missed. |
| | Splice into a pipe, punch, read the pipe. | Chosen. It needs to know of no mapping. |
| I/O under way | Stop every process. | Asynchronous I/O goes on regardless. Not built. |
| | `/proc/kpagecount` | It counts mappings, not references. |
| | The private pages' reference check | It rests on `MADV_FREE`, which is for private pages. |
| | Migrate the page, and see whether its frame has changed. | Chosen. `mbind` with the default policy migrates even on one node. Of 32,768 pages, the one that a pipe held stayed. |
| I/O that begins later | Write protection, in every process. | Chosen. A writer is let through at once, and keeps its page. |

For 2 MiB in one process, the steps took 79 µs to protect, 113 to map, 3,333 to migrate, 313 to read the frames' flags,
70 to splice, 256 to punch and 397 to read. Migration also waits for every processor of the host. Three quarters of
PostgreSQL's evictions are of pages that it has only read, so those now stay protected and skip it. That took the
pager's CPU from 71 and 79 s to 53 s. The wall time changed by less than its noise.

## Figures

`make bench OPTIONS="postgres --repeats 4"`, on 18 cores of a virtual machine whose cores and disk other work was using
(Linux 7.3, cgroup v1, two copies, 10 µs). The peak is 3.19 GiB and the limit 2.65. Every output was right. CPU times are
shares of the job's own when unconstrained.

| seconds, and unconstrained | slowdown | pager's CPU | job's CPU | GiB in | out | evicted unchanged |
|---|---|---|---|---|---|---|
| 38.6, 28.6 | 1.35 | 51% | 117% | 9.0 | 2.4 | 7.1 |
| 36.0, 26.8 | 1.35 | 55% | 119% | 9.3 | 2.5 | 7.3 |
| 34.8, 25.1 | 1.39 | 54% | 120% | 9.1 | 2.3 | 7.4 |
| 36.1, 25.7 | 1.41 | 58% | 119% | 9.2 | 2.6 | 7.1 |

With a donor killed near the peak (`--kill-donor`), one run had 1.51. Three earlier runs had 1.36, 1.44 and 1.95, the last
while the machine's load average rose to 42. The very first version had 2.22 in its one run, also on a busy machine.

The job's own CPU time grows too, since the kernel does not fault around in a mapping that can be write-protected, and
each parallel worker is a new process. And under any limit PostgreSQL's 3 GiB of new files have to be written out, which
the unconstrained run never waits for. Beside a benchmark that saturated the same disk, one run took 310 s.

## What we got wrong

- **The policy takes address zero for none,** and divided by zero on an object's first page. Positions begin at 1 GiB.
- **Two older parts unregister mappings** that they take for not ours: the stall monitor, and the gate that stops a new
  child. With `CLONE_CHILD_SETTID` pointing into a cold shared page, the child filled that page with zeros. Reading every
  caller of `unregister_range` found it, and `cold_shared_pages_take_the_id_of_a_new_child` showed it.
- **Asking the threads once does not tell `MADV_REMOVE` from `MADV_DONTNEED`.** Reading one event stirs all the threads
  that wait for theirs, and a running thread names no call. With three other threads discarding, 4 runs of 4 ended in
  `SIGBUS`. Stopping the process made that 4 of 16. The rest were events that arrived after the questions, and now
  none is read until it has been seen to be queued: 0 of 35.

A reader who had written none of it [then found more](independent-check.md#shared-memory).

## Whether the tests can fail

Each safeguard was taken out in turn, and its hazard run three times.

| without | failed |
|---|---|
| the migration; the check of whole folios; the search for other processes | 3, 3 and 3 |
| applying `MADV_REMOVE`; losing pages in doubt; the ban on `remap_file_pages` | 3, 3 and 3 |
| keeping held mutexes; checking that read-only pages are still protected | 3 and 3 |
| the write protection | 1, in the model. It takes a direct read that begins within a millisecond of the punch. |
