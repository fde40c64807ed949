# Bug 814: Any host with the secret could destroy a paused host's pages

Status: fixed. Found by: an independent check of the promises, from the documents.

**How it showed.** A device was paused until its leases ran out. A caller at a third address sent its donors what `spillway forget` sends, and each deleted its slabs. X3 forbids that.

**Cause.** A donor cannot tell a paused host from one that is gone, and took the word of anybody who knew the secret.

**First fix, in protocol 5.** It obeyed only a caller at the volume's own address, or on the donor's own host, who could delete the files anyway.

A key that only operators have would keep the one command, but is one more secret to hand out and rotate. A delay before the deletion would only lengthen the pause that is fatal.

**Cost.** For a host that is gone, `forget` must be run on each donor that holds its slabs. It names them. Hosts behind one NAT still count as one.

**Tried: asking for the volume's key too.** A caller at its address was obeyed only once its death had been attested, which takes the credential. That does keep out a host behind the same NAT.
But with the donors made to count as other hosts, four tests of `forget` failed, among them `--dead-only` after a donor's disk was rolled back. Such slabs could then be freed by no command while that host's agent runs. It was not kept.

**Why no fix kept M11.** A host that has lost its records, or a machine that has replaced it, has nothing but the cluster's secret and the address. M11 says that donors obey it. A hostile host behind the same NAT has both, and sends the same bytes.
To tell them apart takes a key for each host or operator, and so a new protocol and a new secret to hand out.

No other attempt is left within protocol 5: whatever a donor decides from the secret, the address and the bytes, it decides for both callers.

**Fix, in protocol 6.** No address counts. A donor obeys its operator through its control socket, and otherwise only a release that [the volume's key](keys.md) has signed, which its agent makes for `forget`.
A donor that still runs protocol 5 keeps the bug.

**Cost.** M11 changed. A host that has lost its records can free nothing elsewhere, so `forget --dead-only` now also runs on a donor, and asks that host's agent which volumes live.
A donor no longer checks that all of a host's volumes are silent, only the one that it deletes.

**Tests.** `test_the_secret_deletes_nothing_from_any_address` and `test_a_caller_at_a_paused_volumes_address_deletes_nothing`, whose forerunners were expected to fail, and `security/test_volume_keys`.
