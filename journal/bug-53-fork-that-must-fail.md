# Bug 53: a fork that had to fail never returned

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** A ptrace stop restarts a call that has failed with `ENOMEM`, since the limit may have been the reason. Each fork of a process with several
threads caused such a stop. So one that fails after copying the memory, as into a PID namespace whose first process has ended, went round for ever.

**Fix.** With [markers](bug-01-calloc-returns-old-bytes.md), neither a fork nor a failed `mmap` causes a stop. One that meets a stop by chance is tried once more,
and then returns its error.

**Cost.** None. **Test.** `fork_that_must_fail`, which fails on b583d3d.
