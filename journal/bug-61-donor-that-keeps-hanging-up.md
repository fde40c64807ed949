# Bug 61: a donor that kept welcoming and hanging up was never repaired around

Status: fixed. Found by: an outside review of b583d3d, in simulation.

**Cause.** Each welcome reset the count of the donor's silence, so it never reached the 3 s for a repair.

**Fix.** A welcome no longer ends the silence of a donor that holds slabs; the answer to a request does, and
after five short calls only an answer on a call that has lasted a second. A donor that answers pings but
fails reads or writes is caught too: after a call has ended with a transfer owed or garbled, the next begins
with a read of one page, and after five failed reads running it counts as silent until one gets through.

**Cost.** After a reconnection, writes wait one more round trip.

**Tests.** `BadLink.*IsRepairedAround`.

**Runs.** The three tests with hang-ups and resets failed on b583d3d. The simulator now has such faults, and passed 10,000
fresh seeds.
