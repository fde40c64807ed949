# Bug 298: a large `fallocate` of a memfd failed with `ENOMEM`

Status: fixed. Found by: an independent tester.

**How it showed.** On cgroup v1, under a limit of 48 MiB that was full of pages which could leave, one `fallocate` of 32 MiB failed 4 to 6 times of 6.

**Cause.** The call runs on to the limit in spite of the throttle, fails there, and gives back what it had taken. The pager made a `read`, `write` or `mmap` again that had failed so, but not this one.

**Tried first.** Making it again without end. One for more than the limit then never ended: since it gives its pages back each time, the container never looks full for good.

**Fix.** A call that only allocates is made again up to 64 times, since the reserve that is freed between tries is at least that part of the limit. The count lies in the unused half of the call's number, so the pager keeps none.
170 MiB under a limit of 256 took up to 4 tries, and 300 under 512 up to 7.

**Cost.** One that can never fit took 16 to 44 s to fail on a crowded machine, where it had taken 1 to 3. With no pager it would have the container killed.

**Tests.** `test_a_memfd_can_be_given_more_than_the_reserve_in_one_call` in `test_calls_at_the_limit.py` was an expected failure, and passed 16 times of 16 on crowded cores. `test_an_fallocate_that_can_never_fit_comes_to_an_end` holds the bound.
