# Bug 261: beside a `MAP_DROPPABLE` page, a valid `mremap` failed with `EFAULT`

Status: fixed. Found by: an independent tester.

**How it showed.** From glibc 2.41 and Go 1.24 on, `getrandom` keeps its state in such a page. A process that had one, and kept growing an ordinary block, got `EFAULT` 189 times in 10 s.

**Cause.** Neighbouring mappings are registered in one call, with the holes between them, so that none is split if it grows just then. A droppable one looks like any other, but makes the kernel refuse that call. The pager
then registered each range as it had seen it.

**Fix.** After a refusal it tries them one by one from the smallest up, until it finds the one that is refused, and registers what lies on either side of that with its holes. A new mapping that is no larger than the
droppable one can still be registered alone, and so be split until the next scan if it grows in those microseconds.

**Cost.** A few more ioctls in each scan of such a process. Not timed.

**Test.** The hazard `block_keeps_growing_beside_a_droppable_page` failed 3 runs of 3 on 7fd321d.
