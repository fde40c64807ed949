# Bug 106: in FIPS mode no donor is usable

Status: open. Found by: an independent tester. It came with the fixes of bugs 19 and 36.

In that mode libgcrypt refuses X25519 and Poly1305, so every handshake fails and pages go to local disk, as one copy. No page is lost.
The borrower's log now names the cause.

**Tried.** `GCRYCTL_NO_FIPS_MODE`: libgcrypt 1.10.1 accepts it and stays in the mode. Overriding a host's policy would be a poor fix anyway.
A real one is a second, approved key exchange and tag, which changes the protocol.

**Tests.** `test_donors_are_used_in_fips_mode`, which is expected to fail.
