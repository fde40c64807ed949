# Bug 275: a relay that was process 1, like its borrower, was still taken for it

Status: fixed. Found by: an independent tester. It was a gap in the fix of [bug 249](bug-249-relay-frees-the-living.md).

**Cause.** In two containers both have the same id, and their times of start can be equal or unknown. The relay's end then cost every page.

**Fix.** Their PID namespaces must be the same too. If either is unknown, the borrower must have the very id by which the agent knows the caller.

**Cost.** One more field. An agent that may not see a caller's namespace knows a borrower in another one only by its locks.

**Test.** `test_nor_is_it_if_each_is_the_first_process_of_its_namespace`, which fails without the fix.
