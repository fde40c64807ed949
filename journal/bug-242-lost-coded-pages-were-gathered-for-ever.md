# Bug 242: reads of many lost pages of a 4+2 volume never ended

Status: fixed. Found by: an independent check, in 1 of 5,000 fresh seeds of the simulator; a tester had suspected it from the code. It came with the fix of
[bug 160](bug-160-waiting-reads-hold-the-rows.md), and was not shown on real processes.

**Cause.** A read that cannot go on gives its decoding buffer up and begins again, if over half of them are in use. That was asked before whether the page is lost. So pages
whose cells did not decode, after faults beyond the model, were gathered again and again: 1.2 million answers in 30 s.

**Fix.** A page that is lost fails first. It costs nothing. By reading, one that does not decode while a further holder is awaited is still gathered repeatedly until that holder's fate is known.

**Test.** `test_many_lost_pages_of_a_code_fail_instead_of_being_gathered_for_ever` runs that seed, 6391786, which failed before. It and the rest of 4,000 seeds from 6390000 now pass. A later change to the simulation may lead the seed elsewhere.
