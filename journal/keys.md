# Ranges of versions, and keys for volumes and hosts

**The problem.** Hosts had to speak the same protocol, so an upgrade split the pool. Donors deleted slabs on the word of an IP address ([814](bug-814-any-host-could-forget.md)).
A donor was known by its address and name, and a replacement with another name could not be used ([1260](bug-1260-replaced-donor-has-another-name.md)).
Donors that copy slabs among themselves will need all three mended.

## Versions

The donor speaks first. A borrower of 2642cefe hangs up unless the challenge says 5, and takes any byte after the 60th for a frame.

| option | |
|---|---|
| A second port, or a second call after a refusal | Whoever can drop a packet chooses the version. |
| The borrower asks for a second challenge, as in FIPS mode | An old donor hangs up and counts a stranger, and a new one costs a round trip. |
| **The range in the end of the nonce** | No further byte or round trip, and the proofs cover it already. The nonce keeps 80 random bits, beside a key that is new at each start. An old donor draws the mark in one call of 2^32, which fails and is made again. |

The choice goes in the upper half of the role, which was zero. What differs in the frames is in `version_5.cc`. The release message to [version 4](bug-93-upgrade-strands-a-dead-borrower.md) went.

## A volume's key

| option | |
|---|---|
| Drawn anew, in a second version of the state; the agent gets a release that is signed beforehand | The agent would still need the credential, for donors of version 5, and that frees the same slabs. Volumes of 2642cefe would have no key. |
| **Derived from the credential** | No migration, and every volume that ever existed has one. The agent signs when it has to. It could sign anything else too, but a host's agent is trusted entirely. |

**On the donor's disk,** a longer label was the first plan. But 2642cefe erases any slab whose label has another size, so going back to it would have lost them all.
The key takes 32 bytes from the volume's name instead, which keeps at least 22. Old names that run into those bytes show that there is no key, and shorter ones left zeros there.

**The agent's own release messages still go by token.** That works at donors of both versions and in FIPS mode, and fences the dead volume's writes. A signed release can be replayed for ever,
and a volume that was taken for dead may yet enrol again. So only `forget` has one signed.

## A host's key

One core, libgcrypt 1.10: X25519 takes 0.32 ms; Ed25519 takes 0.53 to make a key, 0.58 to sign and 1.05 to check. In FIPS mode it refuses both.

| option | for each call: donor, borrower, ms | |
|---|---|---|
| The exchange's key lasts | 0, 0 | Whoever has that key can forge any token's proof at that donor, and a cloned disk has it. |
| A second exchange, with the lasting key | 0.32, 0.32 | Nearly doubles the donor's part of a herd. |
| Sign each handshake | 0.58, 1.05 | |
| **Sign the exchange's key once, and check only donors that lend** | 0, 1.05 or 0 | |

These are computed from the figures above. The name goes into the key, so clones differ, though each could work out the others'. A renamed host is still known by the slabs that it lists.

**A host that returns empty** has the old name and a new key. To wait for the old key would hang reads of pages that are gone for good. To believe it, as before, releases the slabs when a disk that was only
not mounted comes back. So they count as lost, and are kept in mind. That reuses the state of a slab that was missing before a revival.

**A second link for the newcomer** was the first plan for 1260. Both would call one address with one token and fence each other, and the empty one would release the first lender's slabs when that returned.
One link now keeps the displaced members beside its own.

A hostile host at another's address can still claim that name with no key, or list its slabs. That has to be allowed while version 5 and FIPS mode are, and ends only with certificates.

## What it costs

Three runs each, in turns, on one core of a busy machine.

| | 2642cefe | now |
|---|---|---|
| a donor's processor time for a handshake, µs; 3,000 calls by `tests/harness/wire.py` | 415, 506, 521 | 492, 512, 478 |
| both ends' time for a volume to start and write two copies, ms; 300 volumes and 40 donors in the unit tests' world | 4.0, 4.3, 4.3 | 8.9, 9.2, 8.2 |
| the simulator, which has a cheap stand-in: a herd of 750 on 600 hosts, s; one run | 132 | 128 |

The guess was that only the donor's time mattered. That is unchanged, but a volume's start costs twice as much, all of it on its own host: one key, and a check for each donor that lends.

## Against a real build of 2642cefe

| run | result |
|---|---|
| Six or nine hosts upgraded one at a time, and then taken back, under three devices whose every answer was checked: one of the old program, one taken over, one of the new. Two copies and 4+2 with drains, three copies with kills | No wrong byte, error or failed handshake. No page was on local disk in samples 0.1 s apart. Each program held slabs on donors of each. |
| All agents and a device killed, and started as the new program: calm, parked, partly local, degraded, gathered, and 4+2 parked | Every page read back. |
| Random faults on clusters of both versions, four seeds of 40 s | No promise broken. |
| A guest with Linux 6.12 and ublk, four programs churning; five hosts upgraded in turn, the swap server third | It was taken over, and the programs found every page right. |
