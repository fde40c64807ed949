# Bug 81: reads that waited for dead donors blocked the reads of sound pages

Status: fixed. Found by: an independent tester, just after the fix of bug 10, which caused it.

**Cause.** A volume took 64 page-ins at a time, and since that fix they could wait without end. A waiting
read also blocked the write that would have mended its page, even after its client had gone.

**Fix.** A volume queues page-ins itself, and those that wait for silent or refusing donors do not count
among the 64 that run. They are looked at four times a second. A device drops the reads of a client that has
gone. A read of a client that is still there does hold up later writes to its page, since requests that
share a page take effect in order.

**Cost.** None that was measured.

**Tests.** `test_reads_that_wait_for_dead_donors_block_neither_the_rest_nor_a_rewrite`.

**Runs.** The test failed before the fix. The tester's case held, once.
