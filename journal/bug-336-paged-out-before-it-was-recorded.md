# Bug 336: a borrower paged out before any agent had recorded it, and its slabs were never freed

Status: fixed. Found by: the project's own tests, on a loaded machine.

**How it showed.** `test_slabs_are_freed_if_their_borrower_dies_while_the_agent_is_away[meanwhile]` failed once. Its agent was
killed 8 ms after the device began to serve, and the next agent freed nothing when the device had died.

**Cause,** from that log and the code. A borrower sent its enrolment and went on without an answer. An agent that died before it read the
enrolment left a record with no credential, so nobody could release the volume.

**Fix.** A borrower does not start until the agent has answered its enrolment with a share of the repair rate. If the agent has gone, it
waits 2 s for another, as it does before the first word, and then fails.

**Cost.** A start takes one more exchange. No message is new: an older agent sends that share too, 50 ms later.

**Test.** Both cases of `test_a_borrower_whose_enrolment_is_not_heard_waits_for_an_agent` fail without the fix. The first test is unchanged.
