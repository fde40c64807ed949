# Bug 462: a pod's limit stayed raised if its container ended while no agent ran

Status: fixed. Found by: an independent check of the swap engine's limits.

**Cause.** The next agent looked only for containers' records, and that one had gone with its cgroup.

**Fix.** That of [bug 849](bug-849-pod-limit-stays-raised.md). **Cost:** one more walk of the cgroups when the agent starts.

**Test.** `limits_come_back_when_the_agent_missed_the_end` in `tests/swap/owners_limits.sh`.
