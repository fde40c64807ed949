# Bug 901: `forget OLDNAME` after a rename deleted a paused borrower's slabs

Status: fixed. Found by: an independent check of the operator's tools, by reading.

**How it showed.** A device was paused, its host renamed, and the old name forgotten from another host. Every page was `EIO`.

**Cause.** The command looked for the host's agent by its name.

**Fix.** Before it deletes a volume, it asks every agent that answers whether it lists that volume's id.

**Cost.** One more round of calls. An agent of an earlier build claims no volume.

**Test.** `test_it_spares_the_volumes_of_a_host_that_has_been_renamed` fails without the fix.
