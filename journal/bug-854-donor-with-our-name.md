# Bug 854: A donor that once had the borrower's name was never used again

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** A copied settings file gave a donor the borrower's `host`. After that was corrected, pages stayed on local disk beside the empty donor.

**Cause.** An address that answered with the volume's own name was never called again.

**Fix.** Placement may call it once in 10 s, and another name makes it a donor. That call is the cost.

**Test.** `test_a_donor_that_once_had_the_borrowers_name_is_used_again` fails without the fix.
