# Bug 814: Any host with the secret could destroy a paused host's pages

Status: partly fixed. Found by: an independent check of the promises, from the documents.

**How it showed.** A device was paused until its leases ran out. A caller at a third address sent its donors what `spillway forget` sends, and each deleted its slabs. X3 forbids that.

**Cause.** A donor cannot tell a paused host from one that is gone, and took the word of anybody who knew the secret.

**Fix.** It obeys only a caller at the volume's own address, or on the donor's own host, who could delete the files anyway.

A key that only operators have would keep the one command, but is one more secret to hand out and rotate. A delay before the deletion would only lengthen the pause that is fatal.

**Cost.** For a host that is gone, `forget` must be run on each donor that holds its slabs. It names them. Hosts behind one NAT still count as one.

**Tried: asking for the volume's key too.** A caller at its address was obeyed only once its death had been attested, which takes the credential. That does keep out a host behind the same NAT.
But with the donors made to count as other hosts, four tests of `forget` failed, among them `--dead-only` after a donor's disk was rolled back. Such slabs could then be freed by no command while that host's agent runs. It was not kept.

**Why no fix keeps M11.** A host that has lost its records, or a machine that has replaced it, has nothing but the cluster's secret and the address. M11 says that donors obey it. A hostile host behind the same NAT has both, and sends the same bytes.
To tell them apart takes a key for each host or operator, and so a new protocol and a new secret to hand out.

No other attempt is left within protocol 5: whatever a donor decides from the secret, the address and the bytes, it decides for both callers.

**Test.** `test_another_hosts_secret_deletes_nothing` fails without the fix. `test_nor_does_one_that_shares_the_volumes_address` is expected to fail. At first it could not have passed, since its caller was also obeyed as the donor's own host.
