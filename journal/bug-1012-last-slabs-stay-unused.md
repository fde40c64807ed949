# Bug 1012: a coded volume's writes wait beside its donors' last slabs

Status: partly fixed. Found by: an independent check of the fix of [bug 842](bug-842-copies-blocked-the-way-back.md), which causes it.

**How it shows.** One of a 4+2 volume's six donors dies, the others have one slab free each, and there is no local disk. Writes wait, where ac820ce stores copies in those slabs.

**Cause.** Copies leave each donor its last slab, through which they can be coded again.

**Fix.** They may take it if all the pages of a degraded stripe on that donor fit in them. That stripe is repaired first, and page-outs leave it the room, so the donor gets a slab back.

**What is left.** If every degraded stripe holds more than one slab of pages, writes wait as before. With five donors, that is one stripe of copies early.
To give the slabs up when the donor refuses connections was considered. But so does one whose agent restarts, and the volume would then stay as copies for good, at half its capacity.

**Tried: keeping no last slabs,** since a volume can now make them anew. Writes then go on in the expected failure, but all 48 cases of `Recoding` fail: one pause brings bug 842 back. It was not kept.
A donor that is dead cannot be told from one that is paused, so one of the two has to wait, and this one ends when the donor returns.

**It also shows with no death.** After many reclaims, with neither reserve nor local disk, the copies that stand in for a 4+2 code can fill four donors of six, while one is empty. Nothing hands copies on from full donors, so writes wait for good.
`FullDisks.NoPageIsLostWhenSlabsComeAndGoUnderLoad` meets that with 3 of the seeds 1 to 80, and with its own since [bug 2181's fix](bug-2181-a-witnessed-copy-was-taken-on-trust.md) changed the timing. It excuses only that write.

**Test.** `test_writes_go_on_in_the_last_slabs_after_a_donors_death`, whose case with a fuller stripe is expected to fail, and `LastSlabs` in `recoding_test.cc`.
