# Bug 1474: the writes that are failed for a killed process can get a neighbour killed

Status: open. Found by: reasoning about [owners' limits](owners-limits.md). It has not been seen, and no test tries it.

**Cause.** While writes stand still, the server fails them to let a killed process end. Another container that was waiting on the same queue then stops waiting, its reclaim frees nothing, and at its `memory.max` the kernel kills it.
Under the adviser that limit was far away.
