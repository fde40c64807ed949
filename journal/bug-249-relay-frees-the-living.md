# Bug 249: a borrower that reached its agent through a relay lost every page when the relay ended

Status: fixed. Found by: an independent tester.

**Cause.** The agent took whichever process had connected for the borrower. With socat or `ssh -L` that is a relay, and its exit passed for the borrower's.

**Fix.** An enrolment has the borrower's process id and time of start, as it sees them. If those are not the caller's, the agent ignores the caller, and only the borrower's locks can tell of its death.

**Cost.** Two more fields. Such a borrower, or one in another time namespace than its agent, is listed with process id 0, and is not resumed when its loan is called.
If it shares neither folder with the agent and is killed, its slabs stay like those of [a lost host](bug-57-missed-release-message.md). A borrower of an earlier build is believed as before.

**Tests.** `operations/test_relayed_borrowers.py`, whose first test fails on 7fd321d. The tester's case held, once.
