# Bug 40: Containers with shared memory were killed as "cannot be paged"

Status: fixed. Found by: an outside review of b583d3d.

Shared memory counts as unpageable until it is registered, and a container that is full of that was killed after some
seconds, whatever had delayed the registration. Five things did.

| how it showed | the cause | the fix |
|---|---|---|
| A neighbour started a thousand processes a second. | The search for other sharers ended only when a whole list of the host's processes had no new one. | After two lists it follows the process ids, which are given out in order. That ends in the first lull of some microseconds. |
| 48 workers had 300 mappings each. | Each process was checked once for each mapping, and the search had 500 ms in all. | Once for each process, and the lists take as long as they take. |
| One process had 4,900 mappings. | Registering or evicting one listed them all. | Each is opened where it was seen. Each address space remembers where its objects may be mapped, until it moves a mapping. |
| Other processes called `system`. | Every process had to stop, and one waited in `vfork` for [a throttled child](bug-37-spawning-container-froze.md). | One that cannot be stopped, and is twice seen not to map the memory, is no obstacle. |
| A child dumped core. | No shared page left until all the core's cold pages had been fetched. | That lasts only until the resident ones have been read. |

And no container is killed any more while the registrar is at work or has met only such an obstacle, while a process is
about to be attached to, or during a dump. It waits. The obstacles that last, such as a sharer outside the container, kill as before.

**The cost.** A container whose sharer stays under a debugger stands still instead of dying, and the log says why. A
neighbour that keeps the pager from ever catching up, as by forking with tens of thousands of shared mappings, can make a container wait
in the same way, until its memory has been registered once. After 10 s of waiting for a sharer, the container is given its reserve, since that
sharer may be waiting for a throttled process. On cgroup v2 the kernel can then kill at the limit; that was not tested.

**Tests.** All four of `test_shared_obstacles.py`, and `test_shared_pages_leave_while_a_core_waits_for_its_own`, failed on the old
code and pass. The review's five cases held in 4 runs of 4 each, two at a time on four cores.
