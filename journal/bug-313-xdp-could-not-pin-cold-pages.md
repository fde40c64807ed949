# Bug 313: `XDP_UMEM_REG` failed with `EFAULT` on cold or untouched pages

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Cause.** The call pins its pages for writing without letting go of the address space's lock, so it cannot wait for a pager. That is the cause of bug 59's `EIO` from `/proc/PID/mem` too.

**Fix.** Under `run` the filter refers the call to the pager, which faults the area in for writing, pauses eviction, and looks whether all is still in. If so it lets the call through, and otherwise it starts again. It faults pages in with a `process_vm_writev` whose source is unreadable: the kernel faults
the destination in first, and then has nothing to copy. No call is injected, and the program gains nothing that writing to those pages would not give it.

A first form of the fix did not pause eviction. Of 32 calls with 8 to 32 MiB, under a limit of 64, 13 failed; now none did.

**What is left.** Under the hook, `attach` and `--trust-io-uring` nothing can be referred, since the call would fail for good once the pager had let go.
Under `run` the pager gives up after 10 s, as on an area that is larger than the limit. And by reading, eviction goes on after 250 ms, though the thread may not have run yet: a running thread does not show whether its call has ended.
VFIO and vhost-vdpa are thought to pin in the same way. No such device was at hand.

**Cost.** Under `run` the call waits for the pager, holds up the container's other referred calls for up to 10 s and its eviction for up to 250 ms, and fails with `EINTR` if a signal without `SA_RESTART` comes just then.
Every `setsockopt` now runs the filter. Neither was measured.

**Tests.** `test_an_xdp_socket_can_have_any_pages` in `tests/pager/test_own_limits.py`. Its `unheard` case shows the bug, and is expected to fail.
The other, and `test_an_xdp_socket_can_have_half_the_limit`, passed 12 of 12 each on crowded cores; with the first form the latter failed 3 of 12. The tester's two cases passed 10 of 10 each with the first form.
`test_an_xdp_socket_can_have_pages_that_are_slow_to_come` pauses the donors for 11 s, and is expected to fail. The bound of 250 ms has no test, and was never seen to matter.
