# Bug 373: A modelled cluster whose folder was deleted cannot be stopped

Status: fixed. Found by: an independent user of the swap engine.

**How it showed.** After `rm -r` of the folder, `cluster down` said "no cluster". The agents, their two tables in `/dev/shm` and the machine's swap
stayed. A new cluster in the same place took the swap over, without listing its areas in `status`. No page was lost, and its `cluster down` turned the swap off.

**Cause.** The agents are known only by the pid files in that folder.

**Fix.** If the folder has gone, `cluster down` finds the caller's agents by their command lines, and turns their swap off first. The two small tables in
`/dev/shm` stay until a reboot. Agents are not found once a new cluster has been made in the same place.

**Test.** `tests/operations/test_deleted_cluster.py`, which has no swap.
