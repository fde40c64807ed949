# Bug 840: a running job's dead pages fill the pool

Status: open. Found by: an independent check of the swap server.

**How it showed.** On a kernel that cannot be swept, a job with 30 MiB of slots had 190 MiB stored. That was all the room, and it waited for good.

**Cause.** Only a container's end starts a renewal, and a full pool forbids one.

**No fix was tried.** The plain one renews whenever several times as much is stored as is in use, before room runs out. A job that rewrites at random would then have
its pages moved all the time, and each renewal can take it past its limit (bug 460). The other is to make areas small enough that the kernel must fill their holes.

**Test.** `test_a_jobs_own_dead_pages_leave_it_room`, among the long tests, is expected to fail.
