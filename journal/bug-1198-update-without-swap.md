# Bug 1198: on cgroup v1, an update that allows no swap fails for a paged container

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of programs and containers.

**How it shows.** A container uses 48 MiB under a limit of 32. `runc update --memory 40M --memory-swap 40M` fails with `EBUSY`, though it raises the limit. On cgroup v2 it works.
A failed update to 24 MiB leaves that lower limit in force.

**Cause.** runc writes `memory.memsw.limit_in_bytes` too, and the kernel refuses a value under what is resident and in swap together.

**A failed attempt.** The kernel's rule can be met only by bringing the container down to 40 MiB in all, so the write must not reach it. With another file mounted over that one, the update succeeded.
But the kernel's own stop then stayed where it was, so an update to 400 MiB was refused with `EINVAL`. The mount also outlived the container.

**Test.** `swap/test_update_without_swap`, an expected failure.
