# Bug 142: with its disk hung, an agent heard of no new peers, and a reload then hung it

Status: fixed. Found by: an independent tester.

**Cause.** The thread that follows DNS or Serf saved each new answer before it told the agent, and a reload that changed `dns` waited for that thread.

**Fix.** Answers are saved by a thread of their own, which is waited for at most 0.1 s. A reload reads no file from that disk.

**Cost.** One more thread. A reload that adds `dns` while DNS is down no longer starts from an answer that an earlier agent saved.

**Test.** `test_a_hung_disk_keeps_nobody_from_hearing_of_new_peers`, for DNS. It fails on 233727e.
