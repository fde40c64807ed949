# Bug 1471: a page-in that stalls inside a system call is not shown

Status: open. Found by: a guest in which a program's input buffer was in swap when the swap server was stopped.

**How it showed.** The program slept in `read`, in `do_swap_page`, and `spillway status` did not say "waiting for swap".

**Cause.** The agent no longer reads kernel stacks. A thread that sleeps inside a call may as well be waiting for a disk, so it counts only while the server reports unreadable pages, which a stopped server cannot do.

**Tests.** None. `shows_a_stalled_page_in`, in `tests/swap/waiting.sh`, holds the case outside a call.
