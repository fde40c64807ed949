# Bug 1244: a loan that is larger than the free swap cannot be called

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent check of the fixes to the adviser.

**How it shows.** `swap_size` is 64 MiB, and a job uses a loan of 90. After `spillway reclaim`, 27 MiB stay out, and the job waits for swap. That breaks L2. With 1 GiB of swap the loan is back in 2 s.

**Cause.** Since bug 1193 a loan is bounded by its container's own quota, but not by the host's free slots.

**Fix.** All loans together are kept to half of what swap can take before its last eighth. So they shrink as it fills. With all of that room, and not half, the job grew
as fast as its loan came back, and 3 to 5 MiB stayed out.

**Cost.** A job that fits only by a loan that swap could not take back now waits. So does one whose loan is called because others fill the swap.

**What is left.** On cgroup v1 the job was frozen for want of swap before the end of its loan was back, and 0.7 MiB stayed out. Its limit cannot be lowered then, since a call that is under way would fail.

**Tests.** `test_loan_past_swap_size` in `swap/test_loan_past_own_limits`, and `LocalLoansTest.LoansShrinkAsSwapFills`. The same on cgroup v1 is an expected failure.
