# Bug 151: an io_uring request failed with `EINTR` though no signal was sent

Status: partly fixed. Found by: an independent tester.

**How it showed.** An `IORING_OP_SPLICE` from an idle socket waited while the program filled its memory, and completed with `EINTR`.

**Cause.** A stop interrupted the ring's worker threads like any other. The kernel does not start a worker's request again.

**Fix.** A stop leaves out a worker that is asleep in a request. Workers come last, and those that are running get 50 ms to finish or to block. Those that are idle, or still running then, are stopped, since on a trusted ring one can discard memory.

**What is left.** A worker that is still running after that time, or wakes just as it is looked at, as between two parts of a long splice, is still interrupted. So is every worker of a process with over 128 threads, whose
threads there is [no time to look at](bug-77-rest-of-a-write-went-to-another-file.md), and any that the watchdog freezes.

[Stops that took only idle workers](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone) ended the first two, as part of a design that made worse bugs and was undone. This part was not tried alone.
For the freeze no fix is left to try: it interrupts a worker as a signal does, and the request has failed before the pager runs again.

**Cost.** One more read of `/proc` in each stop for each thread that has no record of the C library's. A busy worker delays a stop by up to 50 ms; unmeasured. A worker that is left out can wake during the stop, and go on to other requests.

**Tests.** The hazard `a_request_waits_in_a_rings_worker_despite_stops` fails on 233727e, and passes. The tester's case held once. `request_waits_in_a_ring_among_many_threads` in `test_open_bugs.py` and
`test_a_rings_request_outlasts_a_freeze` are expected to fail, as is `a_rings_worker_is_busy_during_stops` in `test_stops.py`.
On crowded cores the hazard itself got `EINTR` in 4 runs of 160 before running workers were given time, and in none of 160 since. The busy worker's scene failed 7 runs of 8 before, and 5 of 8 since.
