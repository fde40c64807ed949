# Bug 182: with `shmem_enabled=always`, no shared memory was paged

Status: fixed. Found by: an independent tester.

**Cause.** The pager first tries its steps on a page of its own. On such a host that is part of a huge page, of which the pager rightly punches out no part. It took that for a flaw of the kernel.

**Fix.** It tries them on a whole 2 MiB. That costs the pager as much memory, once and for a moment.

**Test.** `test_shared_memory_is_paged_on_a_host_that_gives_it_huge_pages`, under qemu, fails without the fix.
