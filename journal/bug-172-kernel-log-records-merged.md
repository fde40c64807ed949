# Bug 172: a read of `/dev/kmsg` gave several records, and one was lost

Status: fixed. Found by: an independent tester.

**Cause.** The pager took every device with the major number of `/dev/zero` for one that fills each read, and "completed" a read that ended as a stop began. The last further read had too little room, and the kernel skipped its record.

**Fix.** The devices are named: `zero`, `full`, `random` and `urandom`.

**Cost.** None.

**Test.** The unit test `OpenFile.TheKernelsLogIsReadAndWrittenByRecords`. It was not run on the old code. The tester's case, on Linux 6.12, had no bad read in three million.
