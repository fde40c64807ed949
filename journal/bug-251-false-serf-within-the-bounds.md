# Bug 251: a false Serf cut borrowers off from their agent, and made reclaims late

Status: fixed. Found by: an independent tester. It was a gap in the fix of [bug 34](bug-34-unbounded-requests.md).

**Cause.** 20,000 members with racks of 512 control characters are 60 MB as JSON. That went to every borrower, which hung up on it and asked again.

**Fix.** A name or a rack is measured as it is encoded, and the list names at most 256 KiB of racks. So it stays under 2 MiB.

**Cost.** Beyond that, borrowers learn racks from the donors, as with DNS.

**Tests.** `Roll.FitsInTheMessageToABorrowerWhateverIsNamed`. With the fix taken out it fails: the message is 11.7 MB. The tester's case held, once: the agent's peak was 122 MiB, where it had been 1,449.
