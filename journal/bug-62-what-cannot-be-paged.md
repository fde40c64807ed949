# Bug 62: what cannot be paged is killed at the limit, and some calls are banned

Status: open. Found by: an outside review of b583d3d.

Memfds, tmpfs, System V segments and written pages of private file mappings stay resident. So does a process that the pager cannot enter: one
with an io_uring under `attach`, one that has unshared its PID namespace, or one that may have no more threads. If that fills the limit, the
container is killed with a message, as it would be killed with no pager. Guards, `SHM_REMAP`, `remap_file_pages` and a program's own userfaultfd
are refused with an error. [The limits](../docs/limits.md#kills) list them all.

Paging more kinds of memory would be a new feature, and nothing was tried. `tests/pager/test_unpaged.py` shows each of those named here, and is
expected to fail.
