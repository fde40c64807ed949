# Bug 57: a dead container's slabs stayed for an hour if its one release message was missed

Status: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** A container died while its agent was restarting, or while a donor's connections were being reset.

**Cause.** The agent kept the dead volume's credential only in memory, and took a refused connection for a dead donor.

**Fix.** The borrower's record ([bug 5](bug-05-restarted-agent-forgets-borrowers.md)) stays until every donor that the
volume ever had has confirmed the release, and the message is repeated for up to a week. A borrower that died
while no agent ran may have found donors that its record lacks, so then every peer is told. One copy of the record is on
the disk, so a host that comes back from a power cut frees its containers' slabs. That copy is not synced: a container that
was only seconds old may be missed. A record from another boot counts only if it [is this host's](bug-86-clone-frees-a-living-volume.md), since it
could otherwise be from a copy of a living host's disk.

Since [bug 113](bug-113-new-boot-id-is-no-proof.md), a reboot frees only their memory at once.

A host that never returns looks like a paused one. Its slabs leave the donors' memory after the lease, and their disks
when the room is needed.

**Cost.** A volume's credential now lies in files that only the agent's user can read. After a reboot an agent calls each
peer once for each container that it had, 128 at a time. Not measured.

**Tests.** `operations/test_agent_restarts.py`; the four tests of freeing fail on b583d3d.

**What remains.** A host that reboots or never returns cannot be told from one that is paused or cut off. Donors free its memory, but its slabs stay on
their disks: see [bug 113](bug-113-new-boot-id-is-no-proof.md), whose expected failure shows it.
