# Bug 1471: a page-in that stalls inside a system call is not shown

Status: fixed. Found by: a guest in which a program's input buffer was in swap when the swap server was stopped.

**How it showed.** The program slept in `read`, in `do_swap_page`, and `spillway status` did not say "waiting for swap".

**Cause.** The agent no longer reads kernel stacks. A thread that sleeps inside a call may as well be waiting for a disk, so it counted only while the server reports unreadable pages, which a stopped server cannot do.

**Fix.** It counts while the kernel has a read under way on some area, by its `inflight` file.

**Test.** `shows_a_stalled_page_in`, in `tests/swap/waiting.sh`, stalls in a call or outside one, as it happens.
