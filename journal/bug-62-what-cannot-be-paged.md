# Bug 62: what cannot be paged is killed at the limit, and some calls are banned

Status: open. Found by: an outside review of b583d3d.

Memfds, tmpfs, System V segments and written pages of private file mappings stay resident. So does a process that the pager cannot enter: one
with an io_uring under `attach`, one that has unshared its PID namespace, or one that may have no more threads. If that fills the limit, the
container is killed with a message, as it would be killed with no pager. Guards, `SHM_REMAP`, `remap_file_pages` and a program's own userfaultfd
are refused with an error. [The limits](../docs/limits.md#kills) list them all.

**Whether a fix is left to try,** by reading. None of these was built.

| part | |
|---|---|
| Memfds, tmpfs, System V | None that is safe. Their pages can be read or mapped through a name or a descriptor, also from outside, with no fault that a pager hears of, and would read as zeros. |
| Written pages of private file mappings | None. The kernel moves no page out of such a mapping, and tells of no fault on one. |
| A ring under `attach` | None but `--trust-io-uring`. A ring that is running cannot be restricted. |
| An unshared PID namespace | Yes, in part: the pager could have the thread step back into its own namespace for the helper's `clone`. That needs `CAP_SYS_ADMIN` over that one, and a namespace that has no process yet could only be made anew. |
| No more threads | Yes, for `RLIMIT_NPROC`: it could be raised for a moment, as `RLIMIT_AS` now is ([bug 152](bug-152-own-rlimit-hung.md)), by a pager that has `CAP_SYS_RESOURCE`. `pids.max` is not the pager's to change. |
| Guards, `SHM_REMAP`, `remap_file_pages` | Under `run` they could be referred, and the range brought in first. That would be a second way for the layout to change, for calls whose users cope with the error. |
| A userfaultfd of its own | None. A mapping can have only one. |

Four more kinds of process that could not be entered now can: see bugs [152](bug-152-own-rlimit-hung.md), [153](bug-153-valgrind-was-not-paged.md), [164](bug-164-syscall-user-dispatch.md) and
[212](bug-212-filter-without-ioctl.md). `tests/pager/test_unpaged.py` shows each part that is left, and is expected to fail.
