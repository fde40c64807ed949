# Bug 68: a reload with a silent name server stopped the agent for 10 s

Status: fixed. Found by: an independent tester.

**How it showed.** After a reload that changed `dns`, a reclaim took 9.8 s.

**Cause.** The first look-up ran on the agent's only thread, and the old name's follower was joined there too.

**Fix.** Each look-up has a thread that can be left behind. A reload waits for none, and the old name's peers stand until the new
name has answered. A start waits for at most 2 s.

**Cost.** `reload` can return before the new name's peers are known.

**Test.** `test_a_look_up_that_hangs_holds_nothing_up` in `tests/device/test_settings.py`; it fails on b583d3d.
