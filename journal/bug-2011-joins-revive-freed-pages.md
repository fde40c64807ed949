# Bug 2011: a join revived pages that `MADV_FREE` had given back

Status: fixed. Found by: three independent checks.

**How it showed.** A job that kept 375 MiB under a limit and a total of 400 was paged, and then killed.

**Cause.** Such pages are present and mapped once, and a join copies them into a page that the kernel cannot drop. They also counted as used, so the policy took a job that fitted for one at its limit.

**Fix.** Each page of a join must have `KPF_SWAPBACKED`. What is on the kernel's lists of files no longer counts as used.

**Cost.** A region that was given back and used again leaves as small pages, once.

**Test.** `swap/test_policy_rules`: `a_part_is_given_back`. And `test_programs_keep_the_bytes_charge_and_results_that_they_have_under_plain_swap`.
