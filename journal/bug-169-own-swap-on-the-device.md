# Bug 169: a host's own swap on `spillway device` can deadlock

Status: partly fixed. Found by: an outside review of b583d3d, among the limits that the documents admitted.

**Cause.** The device allocates memory to serve a write. When memory is short, the kernel has it write other pages to swap first, which is to itself. Its own pages can go there too.

**What was tried,** in a 6.12 guest of 256 MiB whose swap was on its own device, with a program of 200 MiB. The donors lent nothing, so the pages went to local disk.

| the device | result |
|---|---|
| as it was | Hung. Under a cgroup's limit it hung too, and its stack showed it sending a page to itself. |
| with `mlockall` and `PR_SET_IO_FLUSHER` | Hung, in 2 runs of 2. Under the cgroup's limit the program was OOM-killed instead. |
| and real-time priority, which opens part of the kernel's reserve | Got further in 2 runs, and had not ended after minutes in a third. |
| and 48 MiB of heap taken in advance | Finished with the right bytes, in 2 runs of 2 with 170 MiB, and in 2 of 2 with four programs of 70 MiB. |
| all but `PR_SET_IO_FLUSHER`, [by mistake](bug-274-swap-without-io-flusher.md) | Finished in 2 of 2 with the one program, and hung with the four. |

**Fix.** `spillway device --swap` does all four, or refuses to start and says what it lacks.

**Cost.** With that flag, the 48 MiB, and a real-time process that polls. So it is not the default, and without it nothing has changed.

**What remains.** The flag has to be given: the device cannot see what its client does with it, and `PR_SET_IO_FLUSHER` must be set before its threads start. With the flag, a large volume's page table can outgrow that heap, and
the kernel's own allocations for the device's sockets can still outrun the reserve. No call lets a process mark its sockets as the kernel marks those of its own NBD client. If the device shares a full memory cgroup with what it swaps, the OOM killer strikes there. Remote donors were not tried.

**Tests.** `test_programs_that_outgrow_their_host_are_swapped_to_it_and_back`, in `make test-long`. `test_it_cannot_be_swapped_out_to_itself` shows the default, and is expected to fail.
