# Bug 141: after a passing fault of its disk, an agent had no record of a borrower

Status: fixed. Found by: an independent tester, by reading.

**How it showed.** The disk was full or read-only when a borrower's record was to be written. The agent logged that, and did not try again
until the borrower found a new donor. So the next agent did not know of it, and its slabs were not freed if it died meanwhile.

**Fix.** A record that could not be written is tried again each second, and its folder is made again if that has gone.

**Cost.** None known.

**Test.** `test_a_record_that_could_not_be_written_is_written_later` in `tests/operations/test_open_guesses.py`. It fails on 233727e.
