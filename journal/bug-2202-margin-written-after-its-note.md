# Bug 2202: a margin could be written after it had been dropped

Status: fixed, unless the writing thread is kept from running for 100 ms. Found by: a review of the code. It has not been seen.

**Cause.** The monitor removed a container's margin and its note, and only then told the writing thread to stop. A late margin would have stayed for good, as if it were the owner's.

**Fix.** The writer is stopped first, and the monitor waits until its thread has ended or its value is in the file.

**Test.** None. The gap lies between two instructions of one thread, and no test can hold it there.
