# Bug 267: a local user who made `disk_board` first could crash agents, or have root truncate a file

Status: fixed. Found by: an independent tester.

**Cause.** The file was opened through links and whoever owned it, and the documents advised `/dev/shm` for it.

**Fix.** Another user's file or link, or one with a second name, is not used. The agent warns and does without the board. The same check refuses a `link_file`.

**Cost.** Only one symbolic link is followed.

**Test.** `test_the_agent_does_without_a_disk_board_that_they_have_made`, which fails on 7fd321d.
