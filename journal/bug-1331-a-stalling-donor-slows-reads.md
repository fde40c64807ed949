# Bug 1331: on a busy host, a donor that stalls slows reads more than promised

Status: open. Found by: `make promises`, in two runs of two.

**How it shows.** With stalls of 5 ms on one donor, reads were slowed 1.88 and 1.81 times, where F24 allows 1.5. Other scenarios shared the cores both times.

**Cause.** Not established. No fix was tried.

**Test.** The scenario `slow_donor`. It has no expected failure.
