# Bug 2022: a renewal reads an ended job's pages back

Status: open, and no fix has been tried. Found by: an independent check of jobs.

**How it shows.** Two minutes after a job's end 5.9 GB were still lent, and `run` returned 72 s late.

**Cause.** `swapoff` holds the dead process's address space, and reads all its pages of that area before it lets go.

**To try.** Whatever ends bug 2021.

**Test.** `swap/test_jobs_beside_a_renewal`, which is expected to fail.
