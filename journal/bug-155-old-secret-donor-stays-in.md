# Bug 155: a donor that had only the old secret stayed in after a rotation

Status: fixed. Found by: an independent tester.

**Cause.** Only donors hung up on a withdrawn secret, and the host that is being shut out is the one that does not reload. Volumes went on leasing from it.

**Fix.** A volume hangs up too, within 2 s, on a call whose secret is no longer among its own. The donor is then silent, and its pages are protected elsewhere.

**Cost.** None known.

**Test.** `Mismatch.AVolumeLeavesADonorThatHasOnlyAWithdrawnSecret`. It fails on 233727e. The tester's case held, once.
