# Bug 2102: a drain never ends beside a hung disk

Status: fixed. Found by: an independent tester of the core.

**How it showed.** Every page had moved, and `drain` printed "96.0 MiB left, held for 0 volumes" until its timeout.

**Cause.** A drain waited until the headers of the released slabs were erased, however long the disk took.

**Fix.** It waits no longer once the disk has ended no erasure for 5 s, and `disk_unfit` is then 1.

**Cost.** An agent that later starts on that disk finds those slabs, until their volumes or their agents release them again.

**Test.** `test_a_drain_ends_beside_a_hung_disk`.
