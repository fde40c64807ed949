# Bug 154: `top` missed an unlisted borrower that called from a listed host's address

Status: fixed. Found by: an independent tester.

**Cause.** A borrowing host was excused if an agent was listed at its address, though that one answered under another name.

**Fix and cost.** Those of [bug 134](bug-134-top-trusts-a-forgetful-agent.md): no host is excused, only volumes that an agent lists.

**Test.** `test_top_counts_a_paused_borrower_whose_records_are_gone` has an agent answer at the address of a volume that it does not list. The tester's own case held, once.
