# Bug 118: A shared mapping's file read zeros after the last `munmap`, and hung the program once enlarged

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: a test of the fix of [bug 29](bug-29-map-files-read-zeros.md).

**How it showed.** Both need the privilege to use `/proc/PID/map_files`.

1. A program held the file by `O_PATH`, unmapped it, and then opened it. 1536 of 2048 pages read as zeros, and nothing was logged.
2. A program enlarged the file with `ftruncate` and the mapping with `mremap`. Its first touch of the new part waited for ever.

**The causes.** An object that nobody maps loses its detector, and the `OpenGuard` took that to mean that no page is out. And an object's size
is fixed when it is taken on, so a fault beyond that was taken for one on nothing, again and again.

**The fix.** No open is allowed while a page is out. A fault beyond an object's end gets zeros, like one on any shared memory that is not paged.
That alone hung the pager in one run of ten: an eviction took added pages from the object's last region, and could never arm them. It now chooses only the object's own. The second hazard was sharpened for this: it hung 3 runs of 3 before, and passed 20 of 20 after.

**What remains.** In the first case the open fails with `EPERM`, and the log says so: pages come back only through a process's mapping, and there is none.
In the second, the added part stays resident.

**Tried, and not kept.** The pager wrote the pages into the file itself, and counted them against the limit as it does a core on tmpfs. The open then worked, with the right contents.
But `truncate` needs no open, and the detector that would notice it must go with the last mapping, or it would keep the file for ever. A file that had been emptied and extended again got its old pages back.
Wrong bytes are worse than the error. `cold_shared_pages_that_nobody_maps_are_gone_once_their_file_is_emptied` failed on that attempt, and stays to guard against it.
The file's time of change would show an earlier `truncate`, but not keep out one that comes during the writes, so we know of no safe fix.

**The cost.** None besides those.

**Tests.** The hazards `cold_shared_pages_that_nobody_maps_are_no_zeros_in_their_file` and `cold_shared_pages_get_neighbours_when_their_file_is_enlarged`
failed without the fix, and pass. `test_its_file_can_be_opened_after_the_last_unmapping` is expected to fail. The program that showed the bug was refused in the first case, and ran to its end in the second.
