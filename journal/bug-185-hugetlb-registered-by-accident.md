# Bug 185: the first touch of a hugetlb mapping could hang

Status: fixed. Found by: an attacker's reading of the fix of [bug 63](bug-63-private-memfd-read-zeros.md), and then a test.

**Cause.** The pager registers new memory with the holes beside it, and so any mapping that appears there just then. The kernel answers the pager's question for hugetlb as it does for
anonymous memory, so the fix of bug 63 did not give such a mapping back. It refused each small page of zeros, and the thread faulted for ever.

**Fix.** That refusal now has the mapping looked at, and unregistered. It costs nothing.

**Test.** `test_huge_pages_that_were_registered_by_accident_can_be_touched`. Before the fix its alarm ended it. That host had no huge pages to give, so the touch ends in `EFAULT` there.
