# Bug 1094: an `attach` that ends after `swap off` leaves its cgroup without a limit

Status: fixed. Found by: an independent check of the fix of [bug 833](bug-833-swap-off-undone-by-discovery.md).

**How it shows.** A job of 8 MiB is attached under a limit of 32. After `swap off` and SIGTERM to `attach`, `memory.max` is `max`, and stays so when the job has ended.

**Cause.** `AdvisedContainer::let_go` removes the released record, which alone has the owner's limit, and restores nothing.

**Fix.** The released record stays, marked as let go of. The container is not taken on again, and its cgroup gets its limit back when it ends.

**Test.** `swap/test_attach_ends_after_swap_off`.
