# Bug 234: a program whose filter allowed `read` of descriptor 0 only was not paged under `run`

Status: fixed. Found by: an independent tester, attacking the fix of bug 212.

**Cause.** The call that is referred to the pager named descriptor -1, so such a filter forbade it.

**Fix.** It reads no bytes from descriptor 0, which the helper reads anyway. It cost nothing.

**Test.** The hazard `seccomp_allows_reads_of_standard_input_only` failed without the fix, and passes.
