# Bug 268: others' connections made `top` say that there was no agent, and cut off scrapes

Status: fixed. Found by: an independent tester.

**Cause.** `top` did not wait for room in the socket's backlog. The metrics port dropped its oldest connection, even one that was waiting for its answer.

**Fix.** `top` waits 2 s, and then says that the agent takes no calls. The port drops a connection of the address that has most, and an idle one first.

**Cost.** `top` can stand still for those 2 s.

**Tests.** `test_top_waits_its_turn_behind_their_calls` and `security/test_crowded_metrics.py`, which fail on 7fd321d. The tester's two cases held, once each.
