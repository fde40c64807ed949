# Bug 57: a dead container's slabs stayed for an hour if its one release message was missed

Status: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** A container died while its agent was restarting, or while a donor's connections were being reset.

**Cause.** The agent kept the dead volume's credential only in memory, and took a refused connection for a dead donor.

**Fix.** The borrower's record ([bug 5](bug-05-restarted-agent-forgets-borrowers.md)) stays until every donor that the
volume ever had has confirmed the release, and the message is repeated for up to a week. A borrower that died
while no agent ran may have found donors that its record lacks, so then every peer is told. One copy of the record is on
the disk, so a host that comes back from a power cut frees its containers' slabs. That copy is synced, in the background.
[Bug 113](bug-113-new-boot-id-is-no-proof.md) tells how a reboot is told from a copy of a living host's disk.

**Cost.** A volume's credential now lies in files that only the agent's user can read. After a reboot an agent calls each
peer once for each container that it had, 128 at a time. Each change of a record is synced. Not measured.

**Tests.** `operations/test_agent_restarts.py`; the four tests of freeing fail on b583d3d.

## Why no fix is possible

A host that never returns sends its donors exactly what a paused or cut-off one does, which is nothing, for any length of time.
Whatever they delete after 30 s for B5, a paused host would lose against B1. The same goes for a host that returns as a stranger, with another address or name, or without its records.
So its slabs leave the donors' memory after the lease, and their disks when an operator runs [`spillway forget`](pages-before-room.md#forgetting-a-host)
(`operations/test_forget.py`). A donor with no working disk keeps the memory until then. Without that command,
`test_the_slabs_of_a_host_that_never_returns_are_freed` shows this, and is expected to fail.

The promise check's `freed` is the experiment: of two volumes that have both been silent for 30 s, F15 demands that one is still parked and B5 that the other is gone. Only there does the paused one's agent still run; a host that is
cut off has none that answers either. Giving the room to whoever needs it would let a partition of 30 s and a full disk lose pages, against F1. Only an operator can know.
