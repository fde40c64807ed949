# Bug 303: a process with no mapping to spare now and then waited for room for good

Status: fixed. Found by: a run of CI on c160327.

**How it showed.** In `test_a_process_with_no_mapping_to_spare_is_paged`, one thread waited for one page until the test's 120 s were over. The log said "no room". The evictors had been trying all along.

**Cause.** Each lane of the staging area is a mapping of its own, so that using it splits nothing ([bug 51](bug-51-out-of-mappings.md)). `MADV_RANDOM` and `MADV_SEQUENTIAL` in turn keep them apart. But a reference check that
had to move a page back gave its lane `MADV_NORMAL`, meant as advice that does nothing. Two such lanes merged, the program used up the mapping that this saved, and from then on no lane could be made writable.
In CI another test's FUSE mount turns reference checks on now and then, which is why reruns passed. With such a mount beside it, the scene stalled in one run of two, with the same picture.

A second flaw kept the container from being given its reserve, or being ended with a message. A look through the mappings that took over 50 ms counted as new memory, so victims were expected for ever.

**Fix.** The lanes keep their advice. A slow look counts as new memory only if what it finds unregistered differs from the last time. And the rest after a costly look is also taken if a mapping could not be registered.

**Cost.** None known.

**Tests.** That test is strict again. `test_so_it_is_after_pages_have_been_found_in_use_by_the_kernel` and `test_the_reserve_is_given_up_though_every_look_at_the_mappings_is_slow` time out on 32d0031.
