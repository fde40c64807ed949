# Bug 128: `mremap` of locked shared memory over cold pages hung for good

Status: fixed. Found by: an independent tester, attacking the fix of bug 96.

**How it showed.** A locked mapping of anonymous shared memory was moved and widened, or duplicated, over pages of that memory which were
cold. The call never returned.

**Cause.** As in [bug 96](bug-96-realloc-of-locked-memory-hangs.md), the kernel fills the new part before it queues its event, and refuses
every copy until then. That fix supplied only zeros, and only to private memory.

**Fix.** `EarlyFaults` fetches the page, and copies it in through a userfaultfd that the event does not hinder. A shared object's map goes by position, so it need not wait for
the event. If room runs short, the filling ends as in [bug 101](bug-101-locked-realloc-still-stalls.md).

**Cost.** Such a call gets its pages one round trip at a time, and the process's other faults wait meanwhile. Under qemu, some MiB took 5 s, and over 20 s beside a second guest.

**Tests.** The two hazards `locked_window_on_shared_memory_is_*` hung on 233727e, and now passed six times each.
