# Bug 90: a main thread that started a worker and left cost its process pages

Status: fixed. Found by: an independent tester.

**Cause.** A helper that is its process's last thread is told to exit. The scanner judged that from a count of threads that was some
milliseconds old, and from before the worker had started. The helper then unmapped its staging area, with pages in it that had not been read.

**Fix.** The threads are counted after the first is seen to have exited. A helper that leaves for this reason unmaps nothing, since another
process may share the memory. And a failure to read the staging area is now retried for ten seconds, and is always logged if the memory
still exists.

**Cost.** None known.

**Tests.** `test_a_first_thread_that_starts_another_and_exits_costs_no_page`, in which the old code sent the helper away.
