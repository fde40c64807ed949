# Bug 274: `device --swap` still deadlocked its host

Status: fixed. Found by: an independent tester. It came with the fix of [bug 169](bug-169-own-swap-on-the-device.md).

**Cause.** The call that sets `PR_SET_IO_FLUSHER` was lost in an edit, and the test's one program did not need it.

**Fix.** It is back.

**Cost.** `--swap` needs `CAP_SYS_RESOURCE`.

**Test.** `test_programs_that_outgrow_their_host_are_swapped_to_it_and_back` now has the tester's four programs, which hung for the tester without the fix. But with the call taken out the test
passed in one of two runs; the other ran out of time on starved cores. So it also demands the two flags that the call sets, and then fails in seconds without it.
