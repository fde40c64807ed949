# Bug 930: the tests' guests died with `Oops: int3`

Status: fixed. Found by: whole runs of `.ci/run`.

**Cause.** The kernel rewrites its own code, for example at the first TCP connection that succeeds. Under qemu 7.2 another processor can go on running the old code.
Three such occasions had been removed, one by one. Removing a fourth would have left all others, such as attaching a BPF program.

**Fix.** The harness unpacks qemu 10.0, from Debian's backports, into its cache.

**Cost.** One more download at the first use.

**Test.** By hand: a guest that flips `kernel.sched_schedstats` in a loop, beside three sleepers, died within about a second under 7.2. Under 10.0 it flipped 2,150 times in 20 s and lived.
