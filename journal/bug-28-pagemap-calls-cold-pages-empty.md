# Bug 28: `pagemap` called written pages empty

Status: partly fixed. Found by: an outside review of b583d3d.

**Cause.** A cold page had no entry in the page table. A process that had `/proc/PID/pagemap` open was not paged, but the pager looked only when it attached.

**Fix.** A cold page's [marker](bug-01-calloc-returns-old-bytes.md) reads as swapped. That alone was not enough: between its eviction and its marker a page
still looks empty, and a program that read its table without pause met that in 10 runs of 10. So the evictor looks for the file as often as
a twentieth of its time allows, and from then on stops the process for each eviction. With that, 10 of 10 passed.

**What is left.** A process that has only just opened the file, or a tool that reads it from outside, can meet that moment. No open of a file in `/proc`
can be held up, and stopping every process for every eviction would disturb its calls. A marker is also never soft-dirty, nor "written" to
`PAGEMAP_SCAN`, so a process that has the file open from its start is still not paged.

A second look found no way to close it. No call [both takes a page away and leaves a marker](bug-01-calloc-returns-old-bytes.md), and a reader of the file needs only the mapping lock
for reading, which no other process can withhold. An inotify watch would tell of an open without holding it up, so the first read could still meet the moment; and it would
need a watch for each mount of `/proc` and each thread. That was not built.

**Cost.** Those stops, and up to 5% of an evictor's time. Not timed.

**Tests.** `pagemap_shows_cold_pages`, which fails on b583d3d. `test_pagemap_shows_cold_pages_to_a_process_that_has_only_just_opened_it` is expected to fail.
