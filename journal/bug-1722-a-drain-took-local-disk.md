# Bug 1722: a drain took local disk while a donor was away for a moment

Status: fixed. Found by: the test of the secret's rotation, once, in a variant with three copies; a review of the code named the cause.

**How it showed.** Hosts were drained and restarted in turn, so that each drain left just enough donors. One of those was late, or had only just restarted. Pages then went to one donor and local disk, and three copies became two.

**Cause.** A search waits 1 s for a silent donor, and not at all for one that refuses connections. That suits page-outs and repairs, which cannot wait. A drain has no deadline, but took the first such search for the last word.

**Fix.** A drain asks for donors alone until every search for 4 s has found too few.

**Cost.** A drain that really has to use local disk begins 4 to 6 s later.

**What stays.** A page-out during those seconds still takes local disk, as it does whenever too few donors answer.

**Test.** `device/test_drain_beside_a_late_donor`: without the fix all four cases put every page on local disk. One row of `action_test.cc`.
