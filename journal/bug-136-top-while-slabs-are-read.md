# Bug 136: `top` missed an unlisted host while a restarted donor read its slabs

Status: fixed. Found by: an independent tester, attacking the fixes of bugs 107 and 114.

**How it showed.** A borrower's host was not among the peers of the agent that `top --cluster` asked. One of its two donors had lost its disk, and the
other had restarted and was slow to read its own. Until it had, `top` showed every host answering and `0 B degraded`.

**Cause.** Since the fix of [bug 107](bug-107-start-waits-for-headers.md) a donor answers before it knows its tenants, and only they told `top` of that host.

**Fix and cost.** Those of [bug 134](bug-134-top-trusts-a-forgetful-agent.md). Unread files count as parked, and belong to no volume that an agent lists.

**Test.** `test_top_counts_the_slabs_that_a_donor_is_still_reading` in `tests/operations/test_open_guesses.py`. It fails on 233727e.
