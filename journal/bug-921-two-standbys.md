# Bug 921: A second standby began an endless line of failing servers

Status: fixed. Found by: an independent check of the swap server, by reading.

**How it showed.** A process that was started as such a standby wrote `failure`, and left a standby that did the same. The race that leaves two was not provoked.

**Cause.** A server that is killed while it replaces its standby leaves two, and each started one of its own before it claimed `server.pid`.

**Fix.** The claim comes first, and the loser exits quietly.

**Cost.** None.

**Test.** `a_second_standby_leaves` in `tests/swap/safe_pages.sh`.
