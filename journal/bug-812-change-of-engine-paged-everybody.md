# Bug 812: after a change to the pager, cgroups that had not opted in were paged

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** After `engine` went from `"swap"` to `"userfaultfd"`, a new cgroup with a limit had 33 MiB on donors. `doctor` said nothing of swap.

**Cause.** Swap outlives the agent, but only an agent of the swap engine had the adviser, which keeps it closed to new cgroups.

**Fix.** An agent that finds its host's swap on has the adviser, whatever its engine, and `doctor` checks that swap. Running containers keep it, and new ones get pagers.
Once the last of the former has ended, the agent turns swap off.

**Cost.** Until then, a walk of the cgroups every 5 s.

**Test.** `swap/test_default_engine.py::test_a_change_to_the_pager_pages_nobody_else`.
