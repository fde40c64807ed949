# Bug 05: a rolling restart lost a paused borrower's pages, while the status showed 0 degraded

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A borrower was paused, and the agents were restarted one by one, each only when all showed 0 degraded.
The borrower's own agent no longer listed it, so the roll went on and took both copies.

**Cause.** A new agent knew only how many borrowers there had been, and waited 1 s for them.

**Fix.** The agent keeps a record of each borrower (`agent/borrower_records`), written before the borrower is given its
terms. A borrower leaves the roster only when its process is seen to have exited: by its id, its start time and the boot.
Until then one that has hung up, or has not returned, is listed as not answering and as degraded. [Bug 84](bug-84-ended-borrower-stays.md) and
[bug 87](bug-87-returning-borrower-shows-old-figures.md) were holes in this.

**Cost.** Two small files for each borrower. One is written on the agent's loop, beside the control socket, which is in
memory on an installed host; the other by a worker. Not measured.

**Tests.** `operations/test_agent_restarts.py`, whose first test fails on b583d3d.
