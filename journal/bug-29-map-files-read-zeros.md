# Bug 29: `/proc/PID/map_files` read zeros for cold shared pages, and a mapping of it wrote them

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A privileged process opened the file behind an anonymous shared mapping. `read` gave zeros for the cold pages, and
reading a mapping of that file turned them into zeros for the program too. Nothing was logged.

**The cause.** A cold page is a hole in that file. The documents said that the kernel gives the pager no way to refuse the open. It does: fanotify.

**The fix.** Each paged object has a `FAN_OPEN_PERM` mark. An open waits until all the object's pages are back, and the object then counts
as new. No object becomes evictable unless the pager can get a write lease on its file, which shows that nobody has it open or has mapped it
through a descriptor. That also covers a file that was opened before the pager came. [Bug 118](bug-118-shared-file-reopened-or-enlarged.md) is what this missed.

**The cost.**

- If the whole mapping would not fit into three quarters of the limit, the open fails with `EPERM`. Allowing it would get the container killed.
- The pager opens the file for each eviction, and that now waits for one of its own threads. Not measured.
- Two more threads and a fanotify group for a container that has shared memory. Where the kernel has no fanotify permission events, or leases are off, shared memory stays resident.

**Tests.** The three hazards of `shared_memory_files.cc` failed on the old code and pass. One of them passed on Linux 6.12 with cgroup v2 too. The
review's case held in 10 runs of 10.
