# Bug 298: a large `fallocate` of a memfd fails with `ENOMEM`

Status: open. Found by: an independent tester.

**How it shows.** On cgroup v1, under a limit of 48 MiB that was full of pages which could leave, one `fallocate` of 32 MiB failed 4 to 6 times of 6, and 6 of 6 on 7fd321d. Four threads that took 8 MiB each failed 1 and 4 times of 24.
Pieces of 1 MiB did not fail. Version 2 was not tried.

**Cause.** By reading: the call runs on to the limit in spite of the throttle, fails there, and gives back what it had taken. The pager makes a `read`, `write` or `mmap` again that has failed so, but not this one.

**Tried, and not kept.** Making it again too, which is one more entry in `failed_for_want_of_memory()`. None of those calls failed then, in three runs. But one for more than the limit, which fails at once today,
had not ended after 10 s: since it gives its pages back each time, the container never looks full for good. A hang is worse than the error.

**Left to try.** Making it again only a few times, or only if it can fit, and only in the modes that allocate.

**Test.** `test_a_memfd_can_be_given_more_than_the_reserve_in_one_call` in `test_calls_at_the_limit.py` is expected to fail.
