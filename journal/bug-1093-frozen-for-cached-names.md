# Bug 1093: on cgroup v1, the kernel's cache of file names gets a job frozen for good

Status: open. Found by: an independent check of the fix of [bug 824](bug-824-killed-for-cached-names.md).

**How it shows.** A job of 42 MiB may have 32 resident and 16 in swap. It asks for many files, and is frozen until somebody drops the kernel's caches.

**Cause.** `apply_brake` counts what the kernel can drop, and nothing reclaims from a frozen container.

**A possible fix,** not tried. Shrink those caches before the brake holds, or while it does.

**Test.** `swap/test_frozen_for_names`, an expected failure.
