# Bug 2284: `attach` could not let go if it saw the socket's folder read-only

Status: fixed. Found by: an independent check of the fix of [bug 2230](bug-2230-two-attaches-counted-on-the-same-room.md), which caused it.

**How it showed.** At `SIGTERM` it failed with "Read-only file system".

**Cause.** It created its lock file there.

**Fix.** It locks the agent's private folder beside the socket, which exists.

**Cost.** It must see that folder, and not only the socket.

**Test.** `attach_needs_to_write_no_file` in `tests/swap/ways_in.sh`.
