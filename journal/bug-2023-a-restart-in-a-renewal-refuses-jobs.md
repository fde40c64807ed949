# Bug 2023: after a restart of the agent during a renewal, new jobs are refused

Status: open, and no fix has been tried. Found by: an independent check of jobs.

**How it shows.** `run` failed after 10 s, with a false reason.

**Cause.** The new agent takes the swap up only once it has ended the old one's renewal, but `swapoff` looks at signals only between processes.

**To try.** Take up a swap that is being renewed without waiting, unless its settings have changed.

**Test.** `swap/test_jobs_beside_a_renewal`, which is expected to fail.
