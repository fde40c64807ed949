# Bug 1510: an agent that starts beside a hung disk serves none of the slabs in memory

Status: open. Found by: reading, while [slabs were made to outlast the agent](lasting-slabs.md). It has no test.

**How it shows.** The agent is restarted while its disk hangs. It turns borrowers away, and a reclaim finds nothing lent, though the last agent's slabs are still in memory. No page is lost.

**Cause.** A donor takes up memory and disk together, once the disk's headers are read, because a welcome that lacks a parked slab tells the volume that it is gone.

**A fix** would take the slabs up from their records, which list the parked ones too, and give each its place on the disk when that is found.
