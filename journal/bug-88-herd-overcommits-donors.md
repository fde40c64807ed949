# Bug 88: a herd made donors lend more than they had, and they were OOM-killed

Status: fixed. Found by: an independent tester.

**Cause.** A slab counts as lent at once, but workers take its memory from the system later. Meanwhile it counted as
available too, and was offered again.

**Fix.** What is lent but not yet touched is taken off what the host can afford. It is read before the host's memory, so
that an error is on the safe side.

**Cost.** During a herd the offer may be a little low for 200 ms.

**Tests.** `Governor.DoesNotOfferAgainWhatIsLentButNotYetResident`, and `test_a_herd_is_lent_no_more_than_the_host_has`, which
failed twice of three without the fix.
