# Bug 1094: an `attach` that ends after `swap off` leaves its cgroup without a limit

Status: open. Found by: an independent check of the fix of [bug 833](bug-833-swap-off-undone-by-discovery.md).

**How it shows.** A job of 8 MiB is attached under a limit of 32. After `swap off` and SIGTERM to `attach`, `memory.max` is `max`, and stays so when the job has ended.

**Cause.** `AdvisedContainer::let_go` removes the released record, which alone has the owner's limit, and restores nothing.

**A possible fix,** not tried. Restore the limit if the container fits it, and otherwise keep the record.

**Test.** `swap/test_attach_ends_after_swap_off`, an expected failure.
