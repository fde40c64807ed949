# Bug 136: `top` misses an unlisted host while a restarted donor reads its slabs

Status: open. Found by: an independent tester, attacking the fixes of bugs 107 and 114.

**How it shows.** A borrower's host is not among the peers of the agent that `top --cluster` asks. One of its two donors has lost its disk, and the
other has restarted and is slow to read its own. Until it has, `top` shows every host answering and `0 B degraded`.

**Cause.** Since the fix of [bug 107](bug-107-start-waits-for-headers.md) a donor answers before it knows its tenants, and only they tell `top` of that host.

**To avoid it.** List every host as a peer, or wait until the donor has logged "the disk has kept".

**Not tried.** `top` could count unread files as degraded.

**Test.** `test_top_counts_the_slabs_that_a_donor_is_still_reading` in `tests/operations/test_open_guesses.py`, expected to fail.
