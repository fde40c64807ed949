# Bug 1289: a signal that waits for a process under a debugger lets a waiting container grow

Status: fixed. Found by: an independent check of the fixes to the adviser. It is what is left of [bug 1245](bug-1245-unbraked-by-a-stopped-process.md).

**How it shows.** Swap is full, and a job with a limit of 32 MiB is frozen. One of its processes is stopped under `strace`, and is sent `SIGTERM`. The job then grows from 54 MiB to 164. Without the signal it does not grow.

**Cause.** `is_told_to_end` knows a stopped process by the state `T`. Under a debugger that is `t`. Each thaw allows another 8 MiB.

**Fix.** Both states count as stopped.

**Test.** `swap/test_unbraked_by_a_debugger`.
