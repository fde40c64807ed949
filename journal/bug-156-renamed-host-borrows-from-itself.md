# Bug 156: after a host was renamed, its running borrowers borrowed from it

Status: fixed. Found by: an independent tester.

**Cause.** A volume knew its own host by the name that it began with.

**Fix.** It takes the name from each new agent.

**Cost.** None known. A slab that it leases in the quarter second before it has rejoined that agent is not moved; the other copy is on another host.

**Test.** `test_a_renamed_host_lends_nothing_to_its_own_borrower`. It fails on 233727e. The tester's case held, once.
