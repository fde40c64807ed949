# Bug 32: a small container took a GiB of its host, through its pager

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** A container of 64 MiB touched and discarded one page in each of 100,000 regions and then forked; its pager grew to
1 GiB. Another had children dump core on a tmpfs, and so held 1 GiB of files that were charged to the pager's cgroup.

**Cause.** A discard left its region's record behind for good, and each fork copied it. The kernel charges a page of tmpfs to its writer.

**Fix.** When the pager is over its allowance and has grown by 4 MiB, it drops the records of regions in which nothing is mapped or
out. What it still needs beyond the quarter of the limit that counts inside it now counts towards the total. What it writes into a
core on tmpfs or ramfs is kept free under the limit, and counts towards the total, until the file is deleted and closed.

**Cost.** In a container with a total, a core on tmpfs to which the pager would have to add more than half the limit is emptied and marked invalid, and the log
says so. The pager holds such a core open, so its tmpfs cannot be unmounted until a second after the file is deleted. The time that
dropping records takes was not measured.

An overlay whose upper layer is on tmpfs was at first taken for a disk, since `statfs` does not look under it. The pager now maps a page of such a core and registers that with a userfaultfd,
which the kernel allows only for a file in memory.

**Not covered.** A container without a total has no bound on its pager,
as it has none on its pages. It may also have one core at a time that needs more than half its limit, since [a user expects that](bug-139-large-core-on-tmpfs-emptied.md)
to be whole. That one lies outside the limit, and may take up to a quarter of what the host has available. A second is emptied while the first lasts; at first
there was no bound on their number. Writing it from inside the container's cgroup would only make it fail.

**Tests.** `tests/pager/test_overhead.py`, and the two of a core on tmpfs in `test_core_dumps.py`; all three fail on b583d3d.
`test_without_a_total_only_one_core_lies_outside_the_limit` fails on 233727e. `test_no_core_lies_outside_the_limit` shows what remains, and is expected to fail.
`test_nor_can_one_on_an_overlay_of_tmpfs` fails on b0dacdb.

**Runs.** The case that showed it held twice in two runs for each of its two ways.

## Why no fix is possible for the one large core

The test's core holds 128 MiB, its limit is 96 MiB, and tmpfs keeps every byte in memory. So that core is either cut short or lies outside the limit: `test_no_core_lies_outside_the_limit` and
`test_without_a_total_a_core_on_tmpfs_is_whole` cannot both pass. We tried the first way, and it was bug 139. A total chooses it. No fix is left to try.
