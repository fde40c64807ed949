# Bug 1093: on cgroup v1, the kernel's cache of file names gets a job frozen for good

Status: fixed. Found by: an independent check of the fix of [bug 824](bug-824-killed-for-cached-names.md).

**How it shows.** A job of 42 MiB may have 32 resident and 16 in swap. It asks for many files, and is frozen until somebody drops the kernel's caches.

**Cause.** `apply_brake` counts what the kernel can drop, and nothing reclaims from a frozen container.

**Fix.** Once it is frozen, the adviser asks for a `memory.memsw.limit_in_bytes` that cannot be had. Before it refuses that, the kernel drops what it can without swapping.
To leave kernel memory out of the count would have let page tables use up the brake's margin.

While the host's swap is nearly full its limit is raised, so that request would drop nothing. There the adviser sets its swappiness to 0, empties it, and thaws it only when that has been undone.

**Cost.** It loses its page cache too.

**Tests.** `swap/test_frozen_for_names`, and `names_do_not_freeze_a_job_in_full_swap` in `tests/swap/restrained.sh`.
