# Bug 1065: under the swap engine, an agent that stopped did not call its loans

Status: fixed for an orderly stop. Found by: [a reading of the promises](weakened-promises.md).

**How it showed.** A container with a limit of 16 MiB held 40 on a loan. It still had the loan 30 s after the agent's `SIGTERM`, against L4. Loans are off by default.

**Cause.** A pager gives its loan back by itself when the agent goes. The adviser is part of the agent.

**Fix.** The agent calls them as `spillway reclaim` does, before it exits. A container that is then still frozen for its loan is thawed.

**Cost.** A stop takes up to 10 s longer if a loan is late.

**What is left.** After a crash, the loans stay until the next agent runs.

**Test.** `loan_is_called_when_the_agent_stops` in `swap/test_known_gaps`. With `KILL` it is an expected failure.
