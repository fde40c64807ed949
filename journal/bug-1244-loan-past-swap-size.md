# Bug 1244: a loan that is larger than the free swap cannot be called

Status: open; no fix has been tried. Found by: an independent check of the fixes to the adviser.

**How it shows.** `swap_size` is 64 MiB, and a job uses a loan of 90. After `spillway reclaim`, 27 MiB stay out, and the job waits for swap. That breaks L2. With 1 GiB of swap the loan is back in 2 s.

**Cause.** Since bug 1193 a loan is bounded by its container's own quota, but not by the host's free slots.

**Test.** `test_loan_past_swap_size` in `swap/test_loan_past_own_limits`, an expected failure.
