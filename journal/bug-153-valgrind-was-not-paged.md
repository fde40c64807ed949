# Bug 153: a program under Valgrind was killed at its limit

Status: fixed. Found by: an independent tester.

**Cause.** Valgrind unmaps the vDSO, and the pager looked nowhere else for a `syscall` instruction with which to inject its helper.

**Fix.** In a 64-bit process without a vDSO, it searches the first 4 MiB of the read-only code that is mapped from files. Each injected call is checked as it enters the kernel, as before.

**Cost.** Only such a process pays: those pages are read for each call of that kind. Unmeasured.

**Tests.** The hazard `the_vdso_is_unmapped` fails on 233727e, and passes. The tester's program ran to its end once with `--tool=none` and once with Memcheck.
