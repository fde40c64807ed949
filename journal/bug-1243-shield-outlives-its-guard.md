# Bug 1243: a guard that is killed with its shield up leaves a job immune to the OOM killer

Status: fixed. Found by: an independent check of the fixes to the adviser.

**How it showed.** The `memory.max` of a waiting job is open for writing, and the guard is killed. The job's `oom_score_adj` stays at -1000, so a host that runs short kills others in its place.

**Cause.** Only the guard's memory has the scores to put back. The next guard knows nothing of them.

**Fix.** The guard first notes the scores in the attribute `trusted.spillway.scores`, and the next guard puts them back.

**Cost.** If no agent runs, that waits for one.

**Test.** `swap/test_right_victims`.
