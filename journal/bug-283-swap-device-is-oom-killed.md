# Bug 283: the OOM killer picked `device --swap`, and with it all of the host's swap

Status: fixed. Found by: an independent tester. It came with the fix of [bug 169](bug-169-own-swap-on-the-device.md).

**Cause.** The heap that it takes in advance can make it the largest process.

**Fix.** It sets its `oom_score_adj` to -1000. In the tester's control, which did that from outside, programs were killed instead and the rest read back right.

**Cost.** None known.

**Test.** `test_programs_that_outgrow_their_host_are_swapped_to_it_and_back` now demands that score, and fails with the fix taken out.
