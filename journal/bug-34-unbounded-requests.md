# Bug 34: a stranger's scrapes made a reclaim late, and a false Serf filled the agent's memory

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** While a survey of the borrowers was slow, a flood of scrapes queued seconds of formatting on the agent's
thread. A user who listened in Serf's place named new members with long names, and the agent kept them all for an hour.

**Cause.** Neither had a bound.

**Fix.** One collection of each page runs at a time, and its text goes to all who asked before it began. The control socket,
which had the same fault, does the same for untrusted callers. The roll of donors takes names of up to 512 bytes, and keeps the
20,000 that were named last.

**Cost.** A scrape that comes during another's collection waits for that to end.

**Tests.** `tests/unit/status_request_test.cc`, and `Roll.StaysSmallWhateverIsNamed`.
All three were seen to fail with their bounds taken out.
