# Bug 846: the agent gave up on dead pages after a minute

Status: fixed. Found by: an independent review of the swap engine.

**How it showed.** On a kernel that cannot be swept, a container ended while donors were paused for 75 s. Its pages never left them.

**Cause.** The agent watched for a minute after a container's end, whether or not a renewal was possible in that time.

**Fix.** The minute counts from the last look that found too many dead pages, or that an area did not answer. Also, one missed answer no longer calls a renewal off,
and a survivor's pages that are still on their way out no longer lower the count of dead ones.

**Cost.** For as long as a renewal is due but impossible, the agent asks its borrowers for their figures twice a second. One that fails is tried again, at last every 20 s.

**Test.** `test_they_leave_though_the_donors_were_paused_for_over_a_minute`, among the long tests.
