# Bug 306: a question that raced a borrower's exit threw its last enrolment away

Status: fixed. Found by: reading the fix of [bug 282](bug-282-unread-enrolment.md).

**Cause.** That fix let only `EPIPE` leave the rest to be read. A send that is under way as the peer exits with bytes unread gets `ECONNRESET`: a small program that sent until its child had gone saw that 166 times in 20,000.
The agent then never learned of the borrower's last donors, whose slabs stayed.

**Fix.** Both errors fail the send alone.

**Cost.** None known.

**Test.** `test_they_are_read_too_if_the_question_races_the_borrowers_exit` has `strace` inject the error. It fails without the fix.
