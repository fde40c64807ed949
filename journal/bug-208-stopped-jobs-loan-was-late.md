# Bug 208: the local loan of a stopped program took 4 s to come back

Status: fixed. Found by: an independent tester.

**Cause.** The helper stops with its process, and has to be made to run each list. The pager waited 10 ms for an answer to every list before it looked whether that was so.

**Fix.** If the helper was stopped at the last list, the pager looks at once. It costs nothing otherwise.

**Test.** `test_a_stopped_programs_loan_is_back_in_time` is the tester's case, and fails without the fix.
