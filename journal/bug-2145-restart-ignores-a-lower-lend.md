# Bug 2145: a restart with a lower `lend` goes on lending all that it had

Status: fixed. Found by: an independent tester of the operator's tools.

**How it showed.** "lent 64.0 MiB of 8.0 MiB offered", for good.

**Cause.** The new agent took up all kept slabs, and reclaimed only in a shortage.

**Fix.** At its start it reclaims what is beyond `lend`, or beyond what its cgroup allows.

**Cost.** An offer that `spillway lend` had raised above the setting ends with a reclaim at the next restart.

**Test.** `test_an_agent_that_may_lend_less_than_the_last_reclaims_the_rest`.
