# Bug 813: a clean restart of all holders lost unsaved pages

Status: fixed. Found by: an independent reading of the documents, which admitted it.

**How it showed.** With `unsaved_limit` or `park_limit = 0`, both holders got `SIGTERM` and were started again. Reads gave `EIO`.

**Cause.** An agent ended at the signal, as if it had crashed.

**Fix.** An agent with unsaved pages drains, parks every slab, and ends only when nothing is unsaved. One that uses no disk takes it for this, within `disk_limit`.
No timer ends that wait: whoever wants the copies lost can kill it, as systemd does after 11 minutes.

**Cost.** A stop takes as long as the disk needs. With no disk and a silent borrower it does not end. At default settings nothing changes.

**Test.** `test_all_holders_of_unsaved_pages_may_stop_at_once` and `test_a_donor_that_cannot_save_stops_once_the_pages_have_moved`. They fail on ac820ce.
