# Bug 28: `pagemap` called written pages empty

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**Cause.** A cold page had no entry in the page table. A process that had `/proc/PID/pagemap` open was not paged, but the pager looked only when it attached.

**Fix.** A cold page's [marker](bug-01-calloc-returns-old-bytes.md) reads as swapped. That alone was not enough: between its eviction and its marker a page
still looks empty, and a program that read its table without pause met that in 10 runs of 10. So the evictor looks for the file as often as
a twentieth of its time allows, and from then on stops the process for each eviction. With that, 10 of 10 passed.

**What is left.** A process that has only just opened the file, or a tool that reads it from outside, can meet that moment. No open of a file in `/proc`
can be held up, and stopping every process for every eviction would disturb its calls. A marker is also never soft-dirty, nor "written" to
`PAGEMAP_SCAN`, so a process that has the file open from its start is still not paged.

## Why no fix is possible

No call both takes a private page away and leaves a marker in the same mapping. On Linux 7.3 a write-protected page's entry read 0 after `UFFDIO_MOVE`, and 0 after `MADV_DONTNEED`. So the moment exists, and could only be hidden by keeping
readers out. They need only the mapping lock for reading, as the marking itself does. Nor can an open be held up: `/proc` has `FS_DISALLOW_NOTIFY_PERM`, and a seccomp filter sees no path. For a reader outside,
no fix is left to try. For the process itself there is the stop for every eviction.

**That was tried, and not kept.** The scene of a process that reopens the file then passed, and that of a reader outside still failed. A job with 100 idle threads that filled new memory took 13.8 s for 10.3, in one run of each. And every program
would be exposed, at each eviction, to what a stop can do to its calls: [bug 77](bug-77-rest-of-a-write-went-to-another-file.md) and [bug 297](bug-297-sigchld-fails-a-wait-at-a-stop.md).

**Also tried, and not kept.** `mremap` can put another mapping, whose markers are there already, in the pages' place, under the lock that keeps readers out. A trial program with its own userfaultfd evicted every second run
of 8 pages from 64 MiB, while another thread read `pagemap` without pause. Three runs of each, on Linux 7.3:

| | entries seen empty | mappings added | `mremap` that grows the block |
|---|---|---|---|
| discard, then mark | 408, 256, 480 | 0 | works |
| move markers over the pages | 0, 0, 0 | 2,047 | `EFAULT` |

So the moment can be hidden. But the pieces do not merge: every `realloc` of a block with a cold page would meet [bug 78](bug-78-failed-mremap-took-data-away.md), and 2 GiB evicted so would use up `vm.max_map_count`. It was not put into the pager.

**Cost.** Those stops, and up to 5% of an evictor's time. Not timed.

**Tests.** `pagemap_shows_cold_pages`, which fails on b583d3d. `test_pagemap_shows_cold_pages_to_a_reader_that_the_pager_has_not_seen` has a scene for each open part, and is expected to find an empty entry.
