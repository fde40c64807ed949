# Bug 72: one donor's bad memory and then another's reclaim lost pages

Status: fixed. Found by: an independent tester.

**Cause.** The good copy was released because the bad one's donor answered a ping.

**Fix.** That of [bug 12](bug-12-reclaim-deletes-a-saved-copy.md): no copy is released before its pages have
been read, unsealed and written elsewhere.

**Tests.** `LastCopy.IsNotGivenUpBesideDamageThatNobodyHasRead`.

**Runs.** The test failed on b583d3d. The tester's case held, once.
