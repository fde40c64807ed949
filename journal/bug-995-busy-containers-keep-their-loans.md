# Bug 995: Under the swap engine, busy containers keep a called loan for 10 s

Status: fixed. Found by: an independent check of the swap engine's connectors.

**How it showed.** Four jobs that scan their memory shared 99 MiB of loans, on cgroup v1 and two cores. `spillway reclaim` took 7.5 s, or failed
after 10 s, though about five times the loans had been written to swap by then. With the jobs stopped it took 0.75 s.

**Cause,** inferred from the code. `apply_limit` lowers the limit by 4 MiB a write, and v1 takes a limit only once usage is under it. Nothing holds the
container meanwhile, so its faults, and read-ahead, fill the room that each step makes. Under the pager its faults wait.

**Fix.** A container that still holds a called loan after a quarter of a second is frozen, and reclaimed from, until the loan is back.

**Cost.** It stands still meanwhile, and a call of its may end with `EINTR`.

**Test.** `tests/swap/test_busy_loans.py`.
