# Bug 250: `cluster up` overwrote files behind a link in a user's own folder, or a group's

Status: fixed. Found by: an independent tester. It was a gap in the fix of [bug 35](bug-35-root-writes-for-a-stranger.md).

**Cause.** Only folders that all may write in were suspect.

**Fix.** So is each folder on the path that another user owns, or that a group or an ACL may write in. A user who is not root still trusts that user's own group.

**Cost.** `sudo spillway cluster up --dir ~/cluster` is refused, with the reason.

**Tests.** `test_cluster_up_follows_no_link_in_a_folder_that_they_can_change` fails on 7fd321d. The tester's case held, once.
