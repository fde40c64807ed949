# Bug 330: a ring's waiting request failed again and again, and paging crawled

Status: fixed. Found by: an independent tester, attacking the fix of [bug 311](bug-311-outlasting-calls-wrote-to-read-only-memory.md). It came with that, in e50b544.

**How it showed.** A program had read-only memory near or over the limit, and a splice from an idle socket in a ring. The splice got `EINTR` for about every MiB that left, and the program took five times as long, or more.

**Cause.** No unwritable page left while a worker was in a request. When nothing else could, the pager interrupted the worker, evicted one batch, and began again.

**Fix.** That part is undone: a worker that sleeps keeps nothing resident, and none is ever interrupted. The cost is that half of bug 311 is back.

**Test.** `request_waits_in_a_ring_while_read_only_memory_must_leave` in `test_stops.py` fails on e50b544, and passes.
