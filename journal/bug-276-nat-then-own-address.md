# Bug 276: the dead were never freed at a donor whose NATed address had been replaced by its own

Status: fixed. Found by: an independent tester. It came with the fix of [bug 246](bug-246-misrouted-release.md).

**Cause.** The call to the old address then seemed to reach another peer. It failed for ever, and held up all the messages behind it.

**Fix.** The message is delivered all the same, and is only repeated later.

**Cost.** In that case it is repeated for a week, at last every five minutes.

**Test.** `test_the_dead_are_freed_behind_an_address_that_is_listed_no_more`, which fails without the fix.
