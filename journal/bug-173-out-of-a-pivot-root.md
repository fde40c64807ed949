# Bug 173: a service that confined itself with pivot_root could get out through the helper's root

Status: fixed. Found by: an independent tester, attacking the fixes of [bug 116](bug-116-out-by-the-helpers-root.md) and 137.

**Cause.** A helper without `CAP_SYS_CHROOT` kept its root, since its program could not change its own either. But `pivot_root` needs only `CAP_SYS_ADMIN`.

**Fix.** Such a helper takes a mount namespace of its own, and pivots into an empty file system there.

**Cost.** A namespace and a tmpfs for each such process; unmeasured. If the kernel or a security module refuses one of those calls, the helper keeps its root, and the program would most likely be refused too.

**Test.** `test_nor_of_a_later_pivot_root_by_a_program_that_may_not_chroot` fails on 233727e.
