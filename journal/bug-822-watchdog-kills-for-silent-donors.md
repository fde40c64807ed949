# Bug 822: the watchdog killed a bystander when donors paused

Status: fixed. Found by: an independent check of the swap server.

**How it showed.** On a nearly full host at rest, a small container paged at its own limit, and its donors were paused for 8 s. The host's largest process was killed.

**Cause.** Any write in flight counted as somebody waiting for the host's memory.

**Fix and cost.** Those of [bug 820](bug-820-watchdog-kills-while-page-cache-is-reclaimed.md). Waiting writes now only excuse a gap between the host's own
stalls. On a host that is that full they still fail after 4 s, which loses nothing.

**Test.** `ShortagePolicyTest.PageOutsThatWaitOnAFullHostAtRestFailAndCostNobody`.
