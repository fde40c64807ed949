# Bug 246: a release message that reached another donor counted as delivered

Status: fixed. Found by: reading the fix of [bug 192](bug-192-another-hosts-welcome.md).

**How it showed.** The agent removed the dead borrower's record, and the holder kept the slabs until a reminder, or for good after a reboot. No page was lost.

**Cause.** Any donor confirms a release, also of a token that it has never seen.

**Fix.** The agent's message makes the check of [bug 214](bug-214-leased-while-misrouted.md): if the call was taken at another peer's address, it is repeated later, ever more seldom, and its record stays.
A donor that is nobody's peer, and yet has the secret, cannot be told from the right one behind a NAT. [Reminders](bug-198-rolled-back-disk-keeps-the-dead.md) cover that.

**Cost.** None known.

**Test.** `test_a_release_message_that_reaches_another_peer_is_sent_again`, which fails on 7fd321d.
