# Bug 1510: an agent that starts beside a hung disk serves none of the slabs in memory

Status: open. Found by: reading, while [slabs were made to outlast the agent](lasting-slabs.md). Test: `test_an_agent_that_starts_on_a_hung_disk_serves_its_slabs`, an expected failure.

**How it shows.** The agent is restarted while its disk hangs. It turns borrowers away, though the last agent's slabs are still in memory. A reclaim waits for the disk, and since [bug 2041](bug-2041-reclaim-after-a-restart-frees-nothing.md) says that it is late. No page is lost.

**Cause.** A donor takes up memory and disk together, once the disk's headers are read, because a welcome that lacks a parked slab tells the volume that it is gone.

**A fix** would take the slabs up from their records, which list the parked ones too, and give each its place on the disk when that is found.

**Why it is still open.** Only the disk can say whether the memory is current, and whether freeing it is safe ([bug 2002](bug-2002-old-disk-is-trusted.md)). So such a donor could serve reads, but still not reclaim.
The way out is another `disk_directory` and a restart: the agent then [goes on without the old disk](bug-2245-hung-earlier-disk-blocks-a-donor.md).
