# Bug 1196: a locked file hides a large `fallocate` from the adviser

Status: fixed, but for real-time callers. Found by: an independent check of programs and containers.

**How it showed.** A job has locked a mapped file of 240 MiB under a limit of 400. A `fallocate` of 300 MiB in a tmpfs fails with `ENOMEM`, though the agent runs. With as much private memory locked, it succeeds.
It also fails if the caller has real-time priority.

**Cause.** `Meter::usage` takes all mapped page cache off the shared memory, so `unmapped_shared` stays zero and `FallocateWatch` never looks. And it cannot get the stack of a real-time thread that is running.

**Fix.** The adviser also looks when that figure has risen by an eighth of the limit, however low it is. The room that it lends comes on top of what is locked.

**What is left.** A real-time caller is not seen, which is a part of [bug 370](bug-370-one-large-fallocate.md).

**Test.** `swap/test_unseen_fallocate`.
