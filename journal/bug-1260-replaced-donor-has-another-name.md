# Bug 1260: a donor that is replaced under another name is never used

Status: fixed. Found by: an independent check of clients' records against the promises. 0.1.0 has it too.

**How it shows.** A holder dies, and an empty machine with another `host` takes its address. The volume needs that donor, as with two donors for two copies or three for three,
and local disk has no room. All pages stay degraded and page-outs wait for good, though the new donor lends nothing of its offer (F5). No page is lost.
With room on local disk, the pages go there first and then to the new donor.

**Cause.** `DonorLink::check_identity` takes another name without any of the volume's slabs for a misrouted call, and hangs up, for as long as the link has members.
Those go only when their pages have moved, and the only room for that is behind the same link. Giving the new machine the old name ends it.

**Tried: believing a donor that signs for the dialled address.** A call that was misrouted names another. That did end the wait. But a machine that has a holder's address only for a while signs for it too.
When two such came and went, the volume gave up its slabs, and released them when their holders were back: all 8 MiB were lost, as in [bug 192](bug-192-another-hosts-welcome.md). It was not kept.

**Fix.** A volume remembers [who lent each slab](keys.md#a-hosts-key), by name and key, in its donor's file. Those of another host than the one that answers are out of reach, and new ones are leased at the same address.

**Cost.** Copies that go to a machine which has the address only for a while need a repair when it leaves. 2642cefe takes displaced slabs for gone, if it revives such a volume.

**Tests.** `device/test_replaced_donor`, whose case of another name failed before, and `unit/displaced_donor_test`. The former's second test shows the loss with the attempt.
