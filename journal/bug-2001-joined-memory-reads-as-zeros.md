# Bug 2001: joined memory read as zeros

Status: fixed. Found by: an independent check against the kernel.

**How it showed.** On Debian's 6.12.107, with huge pages at `never`, a job gave memory back with `MADV_FREE`, filled it anew, called `mprotect` and reached its limit. 22 of its 40 MiB then read as zeros, with no signal.

**Cause.** From 6.6 until September 2026, x86 kernels drop a huge page's dirty bit when its protection changes, and reclaim then discards it. `MADV_COLLAPSE` ignores `never`, so the policy gave huge pages to hosts that had none.

**Fix.** Nothing is joined where huge pages are `never`, or before the kernel has passed a test. The test goes through that sequence on one page, and reads `LazyFree` in `smaps`, which says what reclaim would drop. Real reclaim could send the agent's own page to swap. A test that cannot run counts as failed, and is tried again each second. `doctor` gives the verdict.

**Cost.** On such hosts dirty pages leave 4 KiB at a time, with a shootdown for each. A faulty kernel can still lose the huge pages that it makes itself, with or without Spillway.

**Test.** `swap/test_policy_rules` plants the fault through `mprotect`, and `test_policy_in_guests` has `never`. The real 6.12.107 failed the agent's test, and 6.1, 6.12.124 and 7.3.11 passed. It is not in the suite, since Debian keeps old builds only for a while.
