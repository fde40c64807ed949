# Bug 2107: a donor's restart forgets that a host has rebooted

Status: fixed. Found by: an independent tester of the core.

**How it showed.** Minutes after a borrowing host's reboot, a donor was restarted and drained. The dead containers held up the drain for 43 s, and could for five minutes.

**Cause.** A report of a death is kept only in the donor's process, and the agent repeats it ever more seldom.

**Fix.** A donor that asks whose a slab is now says if it has no report, and the agent then repeats its reports of that volume at once.

**Cost.** One byte of the question, which was zero and which earlier releases ignore.

**Test.** `tests/operations/test_restart_after_a_reboot.py`.
