# Bug 85: an agent that could not see its borrower's process id listed it for ever

Status: fixed. Found by: an independent tester.

The same as [bug 84](bug-84-ended-borrower-stays.md), found by another tester, with the same fix and test.
