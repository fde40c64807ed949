# Bug 814: Any host with the secret could destroy a paused host's pages

Status: partly fixed. Found by: an independent check of the promises, from the documents.

**How it showed.** A device was paused until its leases ran out. A caller at a third address sent its donors what `spillway forget` sends, and each deleted its slabs. X3 forbids that.

**Cause.** A donor cannot tell a paused host from one that is gone, and took the word of anybody who knew the secret.

**Fix.** It obeys only a caller at the volume's own address, or on the donor's own host, who could delete the files anyway.

A key that only operators have would keep the one command, but is one more secret to hand out and rotate. A delay before the deletion would only lengthen the pause that is fatal.

**Cost.** For a host that is gone, `forget` must be run on each donor that holds its slabs. It names them. Hosts behind one NAT still count as one.

**Test.** `test_another_hosts_secret_deletes_nothing` fails without the fix. `test_nor_does_one_that_shares_the_volumes_address` is expected to fail.
