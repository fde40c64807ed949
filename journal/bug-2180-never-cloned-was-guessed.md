# Bug 2180: `never_cloned` was on by a guess

Status: fixed. Found by: a review of the code, and reproduced in a guest whose processor hides the hypervisor.

**How it showed.** The agent of a clone found its original's record, took the original for dead, and had the donors delete its slabs. A suspended original would have lost every page.

**Cause.** The setting was true by default wherever the processor named no hypervisor and the firmware had an id. Hypervisors can be told to hide.

**Fix.** It is false unless the operator sets it, and the detection is gone.

**Cost.** After a power cut, a physical machine's slabs leave the donors' memory as before, but stay on their disks until `forget --dead-only`, unless `never_cloned = true` is set.

**Test.** `tests/operations/test_hidden_hypervisor.py`.
