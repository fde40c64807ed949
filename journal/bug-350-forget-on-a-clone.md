# Bug 350: `spillway forget --dead-only` on a clone deleted the pages of the original's paused volume

Status: fixed. Found by: an independent tester of the fixes, before any release had it.

**Cause.** Donors know a host by its name, and the command took the list of the living from one of the two agents that had it.

**Fix.** It refuses if another agent answers to the name. The key in a donor's challenge tells that from this agent at a second address.

**What is left.** An original that does not answer cannot be told from the clone's own earlier life. The operator's word then counts, and the manual warns of it.

**Test.** `test_it_refuses_on_a_host_whose_name_another_has_too` fails without the fix.
