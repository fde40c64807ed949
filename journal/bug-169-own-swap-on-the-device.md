# Bug 169: a host's own swap on `spillway device` can deadlock

Status: open. Found by: an outside review of b583d3d, among the limits that the documents admitted.

**Cause.** The device allocates memory to serve a write, and its own pages can be swapped out to itself. This is known by reading; no deadlock was brought about.

**Considered.** `mlockall` and `PR_SET_IO_FLUSHER` would make it rarer, but not end it: a process cannot give its sockets the kernel's reserves, so a page-out
can still wait for memory that only it would free. And under a limit on locked memory, `MCL_FUTURE` turns a growing volume into a crash, which loses pages. Neither was added.

**To avoid it.** Page programs with `run` or `attach`, or give the device to a virtual machine.

**Test.** `test_it_cannot_be_swapped_out_to_itself` shows the first half, and is expected to fail.
