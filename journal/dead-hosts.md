# Hosts that are dead, or have rebooted

**The problem.** Among 2,400 hosts one is always dead. Its slabs counted as degraded, so nobody could wait for zero; freeing them took a command on each donor; and each reboot left slabs until a command was run on that host.
An agent also called every peer for each volume that had died while it was away: 1.6 million calls for one rack.

| | before | now |
|---|---|---|
| A donor that the agent does not know of | The agent called every peer. | The donor asks the agent, from 5 s after the volume has hung up. |
| A donor whose disk was [rolled back](bug-198-rolled-back-disk-keeps-the-dead.md) | Some 17 reminders for each volume and donor, over a week. | The same question. The agent answers for its last 4,096 deaths, of any age. |
| A reboot | Retained until `forget --dead-only`. | Deleted, on a physical machine. |
| A host that never returns | `forget` on each donor. | `forget --key`, once. |

**Whom to ask.** A volume's charter names its agent, and the donor keeps that on its disk, behind the label, where 2642cefe does not look.
The address that the volume calls from was the first plan, but it is not the agent's behind a NAT, with several cards, or in a modelled cluster.

**What proves a reboot.** [Nothing tells it](bug-113-new-boot-id-is-no-proof.md) from an exact copy that runs while the original is suspended or cut off. But only a virtual machine can be copied with its firmware id and cards.
So `never_cloned` is true where the processor knows of no hypervisor, and an operator can say so of others. A hypervisor that hides itself defeats the default. No physical machine was at hand, so only the setting was run.

**Who may forget.** The cluster's secret [must not be enough](bug-814-any-host-could-forget.md). A list of gone hosts in every agent's settings would need no key, but grows for ever, and a name comes back.
An operator's signature names one volume of one host, so it is harmless once used, and goes in the message that relays a volume's own release.

**Degraded.** Slabs whose lease has run out, and whose host does not answer either, have a line of their own in `top`. That host may only be cut off, so the line stays until it returns or is forgotten.

**What is left.** No donor can tell a dead host from a paused one, so that still takes an operator, or `park_grace_seconds`. In FIPS mode nothing can be signed: there the agent still calls every peer,
and a rolled-back disk needs `forget`. A donor or a volume of 2642cefe asks or names nobody, so during an upgrade a volume that finds a donor and dies, both while its agent is away, leaves slabs for `forget`.
