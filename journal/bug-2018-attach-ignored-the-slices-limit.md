# Bug 2018: letting go killed a service whose slice had a limit

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** An idle service of 100 MiB in a slice of 80 was killed by the kernel when `attach` got `SIGTERM`. `attach` logged success.

**Cause.** Only the container's own limit was checked before its allowance was taken away and its pages were read in.

**Fix.** `attach` first checks each limit above and beneath the container's, as `swap off` does, and names the one to raise.

A review also found that a signal which came while the agent was away was never acted on. `attach` now tries again until the agent is back. A refusal still stands until the next signal.

**Cost.** It refuses in a full slice even if the other containers there could have been paged to make room.

**Test.** `test_attach_lets_go_only_of_what_fits_and_leaves_no_page_behind` in `tests/swap/test_ways_in.py`.
