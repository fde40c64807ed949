# Bug 2230: two `attach` commands let go at once, and one container was killed

Status: fixed. Found by: an independent check of the fix of [bug 2018](bug-2018-attach-ignored-the-slices-limit.md).

**How it showed.** Two idle containers of 90 MiB were in a slice of 150. Both commands got `SIGTERM` together.

**Cause.** Each found that its own pages fitted the slice, before the other had read any in.

**Fix.** They take turns, by a lock on a private folder beside the agent's socket.

**Cost.** One that waits for silent donors holds up the others that have pages in swap.

**Test.** `attaches_take_turns` in `tests/swap/ways_in.sh`.
