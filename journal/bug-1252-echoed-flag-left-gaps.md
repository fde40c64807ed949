# Bug 1252: with `MSG_CMSG_CLOEXEC`, a first stop still left gaps between the records of a `recvmmsg`

Status: fixed. Found by: an independent check of the fix of [bug 170](bug-170-recvmmsg-left-a-gap.md), of which it was a remainder.

**Cause.** The kernel echoes that flag in each message's `msg_flags`. The pager took any flag there for a sign of ancillary data, and so neither closed a gap nor completed the last record.

**Fix.** That flag is left out of account. **Cost:** none.

**Test.** `test_it_leaves_no_gap_between_the_records_of_a_recvmmsg[cloexec]` in `tests/pager/test_first_stop.py`.
