# Bug 373: A modelled cluster whose folder was deleted cannot be stopped

Status: open. Found by: an independent user of the swap engine.

**How it showed.** After `rm -r` of the folder, `cluster down` said "no cluster". The agents, their two tables in `/dev/shm` and the machine's swap
stayed. A new cluster in the same place took the swap over, without listing its areas in `status`. No page was lost, and its `cluster down` turned the swap off.

**Cause.** The agents are known only by the pid files in that folder.

**Not tried.** Having a modelled agent turn its swap off and exit when its folder has gone. The donors would have to outlast the borrower. There is no test.
