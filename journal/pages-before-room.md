# Pages before deadlines and room

**The problem.** A donor destroyed acknowledged pages in five ways, each to keep another promise: at a reclaim's deadline
([bug 20](bug-20-reclaim-drops-on-a-sound-disk.md)); after an attested reboot, for room, in a restart or after a week
([bug 113](bug-113-new-boot-id-is-no-proof.md)); the same at once, without a disk; for room, after an hour of silence; and after that
hour in any case, without a disk. Both bugs were filed as impossible to fix, which was true only while a deadline counted for as much as a page.

**The choice.** One rule. A donor destroys acknowledged pages only on the word of their volume, of an agent that saw it exit, or of an operator
(`spillway forget`, `park_grace_seconds`). Otherwise memory is late, or new slabs are refused.

## A reclaim that cannot save

| option | verdict |
|---|---|
| Drop what the volume has called *spare*, and wait for the rest | It keeps the 2 s more often, but the answer can be 1.6 s old. `KeepsASpareCopyThatHasBecomeTheLast` loses every page that way. |
| Have the command wait until the memory is back | The agent would stay at real-time priority, and not look at its host's memory, for as long as a borrower is paused. |
| Answer at the deadline with what is overdue, and go on | Chosen. |

That removed `overtime_seconds`, the rules that moved the deadline after a pause or a stall, and slabs that a reclaim tears.
The price: on a donor without a disk, a paused or hostile borrower keeps the memory. By default nothing is unsaved, and nothing changes.

## A reboot that may be a double

The slabs are parked like any silent volume's. An attestation now only moves them to `retained_bytes`, so that `top --cluster` does not show a
rebooted host as degraded for ever. That is why the agent's tests of a reboot were kept. The 8 s for a refutation, three ways of choosing slabs
to delete, and the watch on the file system's free room are gone. The price: each unclean reboot leaves slabs that count against the disk and
that host's quotas until an operator forgets them. `SpillwaySlabsParked` says so.

With `park_limit = 0` the memory must be free within 30 s of a real reboot, the pages must outlive a double, and the two look the same. So the pages
have to go somewhere. Donors do not talk to each other, and the woken original could not reach its double. That leaves the donor's own
`disk_directory`, which every agent has. It is used for this alone, within `disk_limit`. If it has no room, the memory stays lent.

## Forgetting a host

| option | verdict |
|---|---|
| A command for the local agent only | Needs root on each donor, which is the strongest check, and 2,400 logins. |
| A new kind of request | A released donor hangs up on it, and counts a rejected connection. |
| Flags on a witness's farewell | Chosen. A released donor ignores them, and its reply shows that. |

The only authority that spans the cluster is its secret, so a host that has been broken into can now delete the pages of a volume whose lease has run out.
Donors therefore check the silence themselves, and log the caller.

The first design refused any host with a volume that talks, and nothing more. But a host that reboots soon has new volumes, and its old slabs could
then never be freed. Hence `--dead-only`, which takes the list of the living from that host's own agent.
