# Bug 2037: shared hugetlb pages swelled the agent

Status: fixed. Found by: an independent check against the kernel.

**How it showed.** 500 processes that shared 4 GiB of hugetlb pages added over 100 MiB to the agent.

**Cause.** It kept a record of each process's view of each 2 MiB, which for a huge page costs the container next to nothing.

**Fix.** A huge page is listed once, and only if it is the container's and can go to swap. So the container is charged at least a page table for each record. The same container now adds 1 MiB.

**Cost.** Two small reads in each pass for each huge page that is not the container's.

**Test.** `swap/test_policy_rules`: `hugetlb_pages_are_not_listed` and `a_shared_huge_page_is_listed_once`.
