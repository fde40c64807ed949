# Bug 176: with the hook and `attach_under`, a container failed to start across a restart of the agent

Status: fixed. Found by: an independent tester.

**How it showed.** `attach_under` gave a new cgroup its default pager, and the agent restarted before the hook ran. The hook's pager then failed with "has a pager already", and so did runc.

**Cause.** An agent replaced only the pagers that it had started itself.

**Fix.** A pager that is given a first process asks the holder of the cgroup's claim to let go, unless that is ready for the same process. It finds it by its record, and waits up to 3 s.

**Cost.** None.

**Test.** `test_the_hook_replaces_a_pager_that_an_earlier_agent_has_started` in `tests/pager/test_containers.py`; it fails on 233727e.
