# Bug 313: `XDP_UMEM_REG` failed with `EFAULT` on cold or untouched pages

Status: partly fixed. Found by: an independent tester.

**Cause.** The call pins its pages for writing without letting go of the address space's lock, so it cannot wait for a pager. That is the cause of bug 59's `EIO` from `/proc/PID/mem` too.

**Fix.** Under `run` the filter refers the call to the pager, which faults the whole area in for writing, twice over, and then lets the call through. It does so with a `process_vm_writev` whose source is unreadable: the kernel faults
the destination in first, and then has nothing to copy. No call is injected, and the program gains nothing that writing to those pages would not give it.

**What is left.** Under the hook, `attach` and `--trust-io-uring` nothing can be referred, since the call would fail for good once the pager had let go.
Under `run` a page can leave again before the kernel has pinned it. Left to try: to hold eviction from the second pass until the call has ended.
VFIO and vhost-vdpa are thought to pin in the same way. No such device was at hand.

**Cost.** Under `run` the call waits for the pager, holds up the container's other referred calls for up to 10 s, and fails with `EINTR` if a signal without `SA_RESTART` comes just then.
Every `setsockopt` now runs the filter. Neither was measured.

**Tests.** `test_an_xdp_socket_can_have_any_pages` in `tests/pager/test_own_limits.py`. Its `unheard` case shows the bug, and is expected to fail.
The other passed 20 of 20 on crowded cores, and the tester's two cases 10 of 10 each.
