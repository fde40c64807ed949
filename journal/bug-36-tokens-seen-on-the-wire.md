# Bug 36, the tokens: a hostile donor with a tap could free every copy

Status: fixed. Found by: an outside review of b583d3d, by reading.

**Cause.** A token was sent under a mask made from the cluster secret, which every donor knows.

**Fix.** The token is an X25519 private key. The donor knows a volume by the public half, and the keys of a
connection come from an exchange between the token and a key of the donor's. An exchange of fresh keys alone
would still have shown the token to a host that posed as the donor for a moment. The secret is proved apart
and first, so a stranger costs the donor no exchange.

A host that knows the secret and can take over donors' addresses can still pose as them, and keep nothing.

**Cost.** Three multiplications for each connection, at 0.14 ms each; one is on the donor's thread,
where a tester measured 1 ms for a whole handshake on a busy machine. Protocol version 5. That made the
simulator five times slower, so it has a stand-in for the multiplication; unit tests use the real one.

**Tests.** `test_a_token_that_it_has_seen_for_another_donor_is_of_no_use`, and
`Mismatch.AnOlderDonorIsNamedThoughItsChallengeIsShorter`.

**Runs.** The tests pass. The first cannot speak the old handshake, but fails if the proof of the token is not checked.
