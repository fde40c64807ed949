# What each deletion rests on

A failed call, a silence or a missing record shows nothing: the other side may be paused, cut off or restored from a copy. This lists every way by which a slab or a volume's local pages are deleted, and the proof that each needs.
It comes from reading the code, and a new way belongs in it.

## At the volume's own word

| what goes | proof |
|---|---|
| The slabs of a stripe that is freed | It has no live page, and its record is removed first. |
| A member that is replaced | The stripe's record already names the heir, whose copy [was checked](bug-2181-a-witnessed-copy-was-taken-on-trust.md). |
| A torn copy that `StripeChecker` releases | A seal has failed there, and every live row has just been read right from enough others. |
| A slab that no stripe names, on a donor or on local disk | The volume has counted its id, and the witness does not contradict the records. **This was a guess:** [bug 2006](bug-2006-old-records-released-the-only-copies.md). |
| All slabs, at a farewell | The volume is being closed, and its state is erased first. |
| A folder that was being made or closed | Its file `unfinished`, under the folder's lock. |

## At the agent's word

| what goes | proof |
|---|---|
| A volume's slabs, by a release message | It said that it had closed, its process was seen to exit, or its lock on this kernel is free. One with a state folder must have lost its marker too, and no process may hold its lock on the disk. |
| The same, when a donor asks whose they are | A saved death of that kind, and no lock of that volume is held. |
| The same, after a reboot | The operator has set `never_cloned`. **This was a guess:** [bug 2180](bug-2180-never-cloned-was-guessed.md). Otherwise they are only parked. |
| A volume's folder on local disk | Both its links to the marker give `ENOENT`, and its lock is free. The marker is in memory, so a reboot takes the only keys to those pages with it. |

Both take a state folder that has been moved or unmounted, while no process has it, for a deleted one. Nothing tells those apart, and [the manual](../docs/state-format.md#when-it-ends) says so.

## At the operator's word

| what goes | proof |
|---|---|
| A host's slabs, by `forget` | No donor has heard its volumes for a lease, and nothing answers where its agent was. **That was sought among the peers alone:** [bug 2005](bug-2005-forget-asked-only-the-peers.md). |
| Its dead volumes', by `forget --dead-only` | Exactly one agent of that name answers, and neither lists the volume nor sees its lock held. **A missing record was enough:** [bug 2155](bug-2155-forget-deleted-a-volume-that-its-agent-disowned.md). |
| A silent volume's, by `park_grace_seconds` | None but the setting, which is off by default. |

Bug 350 stays open: a host that is wholly silent cannot be told from one that is gone, so these are what an operator has said, and no more.
A donor obeys only the volume's key, the operator's key or its own root. Bug 814 is left only on donors that still run protocol 5, whose code no release can change.

## At a donor's own decision

| what goes | proof |
|---|---|
| Nothing, when a lease runs out | The slabs are parked. With no disk they stay in memory. |
| A slab with no place on a disk, in a reclaim | Nothing in it is unsaved. Any other waits for its volume's release, even if that has called it spare. |
| A slab in its holders' custody | That custody is off, and refused from the network. |
| A slab that was being fetched | No stripe names it yet. |
| What a restart finds old or doubled | See [the disk's format](../docs/disk-format.md). |

## Not by Spillway

Where a volume's folder cannot be pinned, nothing stops another program from deleting or moving it (bug 803). The volume warns, and the next revival counts those pages as lost.
Refusing such a disk would leave those hosts with no local disk at all, and their page-outs waiting.
