# Bug 252: a stopped pager's loan was forgotten if the runtime folder was emptied between two agents

Status: fixed. Found by: an independent tester. It was a gap in the fix of [bug 31](bug-31-restarted-agent-forgets-loans.md).

**Cause.** A loan was recorded only beside the control socket, so `reclaim` succeeded while the job kept the memory.

**Fix.** Whenever a loan grows, the record on the disk is written too.

**Cost.** That write, in the background; not measured. The copy can name a larger loan than is held, which then counts until its pager has answered.

**Tests.** `test_a_loan_is_still_owed_though_the_runtime_folder_is_emptied` fails on 7fd321d. The tester's case held, once.
