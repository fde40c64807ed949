# Bug 304: a program could have the pager lift its `RLIMIT_AS` past its seccomp filter

Status: fixed. Found by: reading the fix of [bug 224](bug-224-address-limit-still-hung.md).

**How it showed.** Another user's process had used up a soft `RLIMIT_AS`, and its filter forbade `prlimit`. The pager, which lacked `CAP_SYS_RESOURCE`, had it raise that limit and put it back, with the filter suspended.
A second process rewrote the argument on its stack meanwhile, and the limit was gone for good.

**Cause.** Each injected call is checked as it enters the kernel, but only by its registers. This one takes a pointer.

**Fix.** The filter stays in force for that call, so whatever is put there, the program could have asked for itself. If the filter would forbid or refer the call, it is not made.

**Cost.** Such a process is not paged, and the log says why, as at a hard limit ([bug 152](bug-152-own-rlimit-hung.md)).

**Test.** `test_a_rewritten_argument_lifts_no_address_limit` in `tests/pager/test_suspended_filter.py`. It is a race, which the test won in one run of three without the fix.
The other injected calls were read for the same mistake: see [bug 305](bug-305-helper-taken-over-while-confined.md).
