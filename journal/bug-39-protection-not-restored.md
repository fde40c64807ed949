# Bug 39: evicting read-only memory aborted the pager, and so killed the container

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** The kernel moves pages only out of writable mappings, so the pager stops the process, makes the mapping writable,
and puts its protection back. An assertion said that this last step cannot fail. It can: the mapping may have merged with
its neighbours, and a split needs kernel memory and room under `vm.max_map_count`; and after `PR_SET_MDWE` nothing can
become executable again.

**Fix.** The change and its undoing are first tried on a page of the helper's own, and memory for which that fails stays
resident. A restoration that fails all the same is retried with the process still stopped. Only after a minute of that is
the one process killed, with a message; no test has reached this.

The other assertions on system calls went too: adding to the epoll set and to the keep-alive ring, and making a
listener's eventfd, now wait out a shortage.

**Cost.** Four more calls by the helper for each unwritable mapping in a region. Not measured.

**Tests.** In `tests/pager/test_eviction.py`, the two tests of protection and the one with no mapping to spare. All three
aborted the old pager.
