# Bug 100: evicting read-only memory undid the `mprotect` of a process that shares it

Status: fixed. Found by: an independent tester.

**Cause.** To evict read-only memory, the pager stops the process, makes the mapping writable, and puts the old protection back. A process
in the same memory (`CLONE_VM`) ran on meanwhile, so its own change could be overwritten, and it died of `SIGSEGV`.

**Fix.** Every such process in the container is stopped too. If one does not stop, those pages stay. One that has left the cgroup is not looked for.

**Cost.** A listing of the cgroup for each such eviction. Not measured.

**Tests.** `test_no_change_of_protection_by_a_process_in_the_same_memory_is_undone`, whose child died without the fix.
