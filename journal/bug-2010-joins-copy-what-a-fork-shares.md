# Bug 2010: a join copied pages that a fork shared through swap

Status: fixed. Found by: two independent checks, of real jobs and against the kernel.

**How it showed.** A paged parent with an idle child read its heap and wrote a sixth of it. It needed 350 MiB, and was killed at 524.

**Cause.** `pagemap` calls a page "mapped only here" while the child still holds its slot in swap.

**Fix.** A page in the swap cache must have the kernel's `PG_anon_exclusive`, which is bit 34 of `/proc/kpageflags`. Refusing all such pages would have ended joins for every region that is read back and then rewritten. `KPF_KSM` is no use here: 6.12 sets it for every anonymous page.

**Cost.** Two reads for each run of adjacent frames, at each join.

**Test.** `swap/test_policy_rules`: `a_fork_shares_through_swap` and `rewritten_pages_from_swap_are_joined`. And `test_programs_keep_the_bytes_charge_and_results_that_they_have_under_plain_swap`.
