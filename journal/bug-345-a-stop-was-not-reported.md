# Bug 345: on a host with FUSE or NFS, a shell was not told that `run` had stopped

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: the project's own tests.

**How it showed.** `test_fg_resumes_a_job_whose_loan_was_called[4-orphan]` hung once. The pager had stopped itself after a loan, but its shell took it for
running, so `fg` sent no `SIGCONT`. 200 more runs did not hang.

**Cause.** Where FUSE or NFS is mounted, an eviction pins pages by a read that is stalled on purpose. That thread cannot stop, and a parent hears of a stop only
when all threads have. Beside a FUSE mount, about one stop in ten of a busy pager stayed incomplete for that thread; without one, none of 11,000.
That another test's mount was the trigger of the first hang is inferred. 32d0031 has the bug too.

**Fix.** `run` stops itself only while it holds no pin, and lets none be taken meanwhile.

**What is left.** A stop from outside, such as Ctrl-Z, can still come during a pin. No page is lost, but the shell gives no prompt, and that thread can spin, until a `SIGCONT`.
Left to try: hold pins in a process of their own, or catch `SIGTSTP` and stop in the same way.

**Cost.** `run` may stay resumed for longer than its 3 s.

**Tests,** in `test_job_control.py`. `test_run_stops_wholly_after_it_was_resumed_for_a_loan` (`make test-long`) failed in one run of two on 32d0031, and passed twice with the fix.
`test_a_parent_hears_of_every_stop_from_outside` is expected to fail.
