# Bug 807: a volume counted on a local disk that it had logged as failed

Status: fixed. Found by: an independent check of the storage core.

**How it showed.** With `disk_copy`, the borrower's file system failed and a write met that. The status went back to 0 degraded, and one reclaim then lost 192 of 208 MiB.
At default settings, partly local stripes likewise showed as whole with one readable copy. A reclaim lost nothing there, since donors park.

**Cause.** The failure was held against one slab only. A recall was answered with *spare* on the strength of any other.

**Fix.** Donors drop no copy any more ([bug 808](bug-808-cache-was-the-last-copy.md)). After a failed request the scrubber tries the other slabs on that disk at once, until
one can be read. Local disk never makes a recalled slab *spare*, so an older donor parks its cache too.

**Not chosen.** To condemn every slab after one error. A disk that only refuses writes still has its pages, and their stripes would take no writes again.

**Cost.** One page read for each failed request.

**Test.** `test_one_failed_write_has_every_copy_there_tried`. It fails on ac820ce.
