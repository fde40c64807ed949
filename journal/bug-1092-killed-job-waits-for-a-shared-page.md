# Bug 1092: in a full pool, a killed job with shared memory never ends

Status: fixed. Found by: an independent check of the fix of [bug 829](bug-829-killed-job-keeps-a-full-pool.md).

**How it shows.** A job that grows a shared table fills the pool. Long after `SIGKILL` it is still there, and holds all of the pool.

**Cause.** It has touched a page that is being written, and waits for that write in `shmem_swapin_folio`. `is_stuck_in_ending` knows only killed threads that are in reclaim.

**Fix.** A killed thread that waits in shared memory, swap or the migration of pages counts too. Not any that waits: one behind another device would cost the others their writes for good.

**Test.** `swap/test_killed_with_shared_memory`.
