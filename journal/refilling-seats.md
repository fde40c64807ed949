# Repair from donor to donor: the volume's side

**The problem.** Every repair passed through the borrower, paced to end in 8 s. A lost rack took 13 s to repair, and three bytes crossed the borrower's link for each byte lost, or four with three copies.

**The choice.** The volume stops writing to a stripe, leases one slab, and has that donor [fetch](peers.md) it. The stripe's record changes last, by one rename, so a takeover at any moment finds either the old member or a whole new one.
The state's format is unchanged.

| the design | here | why |
|---|---|---|
| Heirs are named when a stripe is made. | They are found when needed, by the survey that placement uses. | While only the volume orders copies, nothing is gained by naming them early, and no charter need be stored or signed. |
| Source and witness are sealed. | They stay open. Writes that were under way when the copy began do not count. | A seal strands a stripe's holes, so a full pool could not overwrite a page after a repair. |
| Slabs that have moved are found by their charter. | Not built. | No slab moves by itself until volumes hand custody to the holders. That needs stored charters, and comes with the change of default. |

The volume already honours a seal, and compacts such stripes. No donor seals its slabs yet, so only the table of actions tests that.

## Two copies have no witness

| option | |
|---|---|
| Trust the one source | If the other holder was only silent, its good copy is released for a copy of damage. That is one loss, within the fault model. |
| Check a sample | It finds a source that spoils everything, and not one bad page. |
| Let the heir check the seals | That takes the key. |
| Keep a checksum of each sealed page, for the heir to check | Another pass on every page-out, and a new state format. |
| **The volume reads the new copy once** | One byte in for each byte repaired, and none out. |

Donors do not pace last copies, so a volume has at most 16 unchecked at once. Its `repair_rate` then sets the pace.

## Figures

A rack loses power. Each figure is one run.

| measured: 16 donors in 8 racks and three volumes of 256 MiB, all on two busy cores; every answer checked | 5f660645, two copies | two copies | three |
|---|---|---|---|
| seconds until whole | 13.4 | 5.5 | 6.0 |
| bytes through the borrower for each byte lost, in + out | 1.00 + 2.01 | 1.00 + 0.00 | 0.00 + 0.00 |
| reads' p99 in ms, calm and meanwhile | 1.8, 7.8 | 0.6, 11.9 | 0.5, 7.7 |

| simulated: seconds until whole | two copies | three |
|---|---|---|
| 120 hosts in 12 racks, paging at the engines' rates | 6.0 | 5.5 |
| 64 GiB out from one host; 48 hosts in 8 racks | 16.5 | 6.0 |

The aim of 5 s is missed. Noticing takes up to 5.25 s: an idle link is pinged every 2 s, and its donor then gets 3 s.
With two copies, a large repair goes at the `repair_rate` of the check, 1 GiB/s. Reads miss the aim of twice their calm p99; the donors' copying shared the readers' cores, and it was not measured apart.

## What failed

| tried | what happened | so |
|---|---|---|
| Giving up when no fetch of the volume had ended for 10 s | One heir with a slow disk took all the slabs, and ended one every 8 s. | Each heir has 2 s for its next slab, and heirs take turns. |
| Leasing whole stripes ahead for a repair that lacks room, as before | They took the room that heirs needed, and then went to page-outs. | Page-outs lease nothing until the room that they see is enough for the heirs too. |
| Leaving drains to the donors' pace | They ran at several times the volume's `repair_rate`. | The volume paces all but repairs. |
