# Bug 260: a rollout that was undone while a node drained left that node on the new version

Status: fixed. Found by: an independent tester.

**Cause.** The installer noted a start only when it was over. If its pod was deleted before, systemd finished the restart, and the old pod found its own version "installed already".

**Fix.** It marks a start as under way first. A pod that finds that mark installs, whatever was noted before.

**Cost.** One more restart in that case.

**Test.** `test_a_change_that_is_undone_while_the_node_drains_is_undone_there`, which fails without the fix. It stands in for systemd, as did the tester's case, which held once.
