# Bug 272: a local loan is late on crowded cores

Status: open. Found by: a check of the promises. It is a further part of [bug 58](bug-58-local-loan-is-late.md). No page is lost.

**How it shows.** Four clusters on four cores each ran the check's `loans`: 9 of 16 loans took 2.1 to 3.8 s. One cluster alone took under 1 s.

**Cause,** inferred: a loan is sized by a rate that was measured earlier, and paging it out needs processor time from the pager and the helpers.

**Tried.** Real-time priority for the pager's threads while it owes. Then 5 of 16 were late, by as much (up to 4.5 s), in one run on a machine with a load of about 100. That is no fix, and threads that poll
at that priority could starve the helpers that they wait for, so it was not kept.

**Not built.** Raising the helpers too: they run in the program's own memory, so a hostile one could put a loop there and keep a processor from everybody (X4).
A nice value counts only within the pager's session or cgroup. Measuring the processors as the disk is measured fails in the same way as [that does](bug-58-local-loan-is-late.md#why-no-fix-is-possible): they can be
taken just after the loan is made. We know of no safe fix that is left to try.

**Test.** The last case of `test_a_loan_is_back_in_time_whatever_happens`, in `make test-long`, is expected to fail.
