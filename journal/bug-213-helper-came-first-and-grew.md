# Bug 213: the helper came first in `/proc/self/maps`, and grew when a program read below it

Status: fixed. Found by: an independent tester, attacking the fix of bug 145.

**Cause.** That fix put it below the executable, where a program that takes its load address from the first line found it. The fix of bug 152 made all of it a stack.

**Fix.** It lies above the executable and its heap, if the kernel randomizes the usual 28 bits. Its lowest page is an ordinary mapping, so nothing of it can grow.

**Cost.** One more injected call. A `brk` heap can meet the helper after 100 GiB, and `malloc` then goes on with `mmap`.

**Test.** The hazard `the_helper_lies_where_sanitizers_allow` checks both. It failed on the first without the fix, and passes.
