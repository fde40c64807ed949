# Bug 214: slabs that were leased while calls were misrouted could never be reached again

Status: fixed. Found by: an independent tester, attacking the fix of [bug 192](bug-192-another-hosts-welcome.md).

**Cause.** The volume took whoever answered for the donor that it had dialled. Once the route was right, the true one answered there, and had none of the slabs.

**Fix.** A welcome says, under its signature, at which address the donor took the call. If that is another peer's, the volume leases nothing on that link.

**Cost.** Two fields of the welcome's header that were zero, within version 5. A donor behind a NAT that is listed by both its addresses is used only at its own. One that is listed only by
the outer address cannot be checked so, and nor can one of an earlier release.

**Test.** `tests/device/test_misrouting.py`, whose wrong route failed without the fix. The tester's case held, once.
