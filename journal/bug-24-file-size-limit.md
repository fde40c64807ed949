# Bug 24: `ulimit -f` killed the device and the agent

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** Sparse files were sized at 128 GiB and 2 TiB at once, and SIGXFSZ had its default action.

**Fix.** A worker grows its file a slab at a time. A slab that would pass the limit goes to another of the eight files, and
when all are at the limit the disk counts as full. SIGXFSZ has an empty handler, which, unlike ignoring it, a paged program
does not inherit.

**Cost.** One more system call on a worker for each new place.

**Tests.** `test_a_limit_on_the_size_of_files_kills_nobody` in `device/test_donor_disks.py`.
