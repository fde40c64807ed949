# Bug 87: a borrower that returned during a status was shown as answering, with its old figures

Status: fixed. Found by: an independent tester.

**Cause.** An overdue borrower is not asked again, yet counted as answering if it spoke before the survey ended.

**Fix.** One that was overdue when a survey began counts as not answering, and so as degraded, for all of that survey.

**Cost.** One more status shows it as not answering.

**Tests.** `test_a_borrower_that_returns_during_a_status_is_not_shown_as_whole`, which failed twice of two without the fix.
