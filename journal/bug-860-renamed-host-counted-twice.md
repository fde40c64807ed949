# Bug 860: After a rename, `top --cluster` counted a host that did not exist

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** "3 of 4 hosts answer", with the old name as one that "borrows, and cannot be asked". So the wait of a rolling restart did not end.

**Cause.** Donors know a host by the name that it had when its volume called.

**Fix.** `top` looks for such hosts only at donors that hold something of a volume that no agent lists. There is no cost.

**What is left.** At such a donor the old name is still counted.

**Test.** `test_a_renamed_host_counts_once` fails without the fix.
