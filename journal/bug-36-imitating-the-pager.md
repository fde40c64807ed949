# Bug 36, the password: a container that imitated its pager got a userfaultfd or a free ring

Status: fixed. Found by: an outside review of b583d3d, by reading.

**Cause.** The seccomp filter let the pager's own calls through by a constant in an unused argument, and anyone could pass that.

**Fix.** The listener lets `io_uring_setup` through only for the thread that the pager is driving at that moment. The helper makes its
userfaultfds under ptrace with the filter suspended, so the filter has no rule for them. The password now opens only `UFFDIO_MOVE`, which
the program could have its helper do anyway.

A pager that is itself under a filter cannot suspend one. There the password still makes a userfaultfd, but one that can be neither enabled nor
registered with. That a program can get at the pager's own by wrecking its helper is [as it was](../docs/security.md).

Several hazards set their scene with a userfaultfd. `SPILLWAY_DEBUG_OPEN_USERFAULTFD` in the pager's environment gives the password that power
back; the harness sets it, and nothing else should.

**Cost.** Two more calls under ptrace for each attach, and one more round trip for each ring; unmeasured. A pager under a filter can no longer
page a process whose filter came from one that was not.

**Tests.** `test_the_password_gives_no_userfaultfd_to_use_and_no_free_ring`, which runs without that variable and fails on b583d3d.
