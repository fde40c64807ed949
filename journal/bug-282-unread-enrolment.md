# Bug 282: a dead borrower's unread enrolment was thrown away, and its slabs were never freed

Status: fixed. Found by: an independent tester, once in 4,096 devices that wrote a page and were killed.

**Cause.** If the agent wrote to the dead borrower before it had read all that it had sent, the failed write ended the reading too. So the agent never learned of its last donors.

**Fix.** A write to a peer that has gone fails alone. The connection ends when all has been read.

**Cost.** None known.

**Test.** `test_a_dead_borrowers_last_words_are_read_though_it_has_been_asked_something`, which fails without the fix.
