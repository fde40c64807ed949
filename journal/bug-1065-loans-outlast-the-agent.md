# Bug 1065: under the swap engine, an agent that stops does not call its loans

Status: open. Found by: [a reading of the promises](weakened-promises.md).

**How it shows.** A container with a limit of 16 MiB holds 40 on a loan. It still has the loan 30 s after the agent's `SIGTERM`, against L4. Loans are off by default.

**Cause.** A pager gives its loan back by itself when the agent goes. The adviser is part of the agent.

**A possible fix,** not tried. Call them before the agent exits. That would not cover a crash.

**Test.** `loan_is_called_when_the_agent_stops` in `swap/test_known_gaps`, an expected failure.
