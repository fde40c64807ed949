# Bug 230: on Linux 6.12, a move that shrinks gave wrong bytes beyond its destination

Status: fixed. Found by: the random model, in the hunt for [a stall with swap and KSM](unexplained-failures.md#swap-ksm-and-small-huge-pages).

**How it showed.** Twice in some 65 runs under qemu, a page that no recent step had touched read as zeros. The trace of the second had a move landing on that page, which by the model had ended short of it.

**Cause.** Linux 6.12 reports an `mremap` that shrinks as it moves with its old length. The pager corrected that when it heard of the tail's unmapping. But there is no such event
if nothing in the tail is registered. The cold pages beyond the true end of the destination were then replaced, on the map, with whatever the tail had there: they
read as zeros, or as the tail's old contents.

A tail that is not mapped gives that every time. That the model's tail was mapped but unregistered is an inference; its symptom fits.

**Fix.** When the source's unmapping is shorter than the move and no tail has been reported, the pager looks at the call itself. Its thread has been held since the move.

**Cost.** One look at each thread, in that case only.

**Tests.** The hazard `move_shrinks_by_a_tail_that_is_not_mapped`, which `test_cgroup_v2.py` runs on 6.12. There it read another page's bytes on 233727e, and now passes, also under a debugger.
