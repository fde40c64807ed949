# Bug 243: the report said `lost_pages: 0` after a `SIGBUS` for a lost page

Status: fixed. Found by: an independent check of the promises.

**How it showed.** All the donors of a page were restarted, and the program rightly died of `SIGBUS`. But the pager's log did not name the address, and its report counted no lost page.

**Cause.** The pager put poison in the page's place, and only then asked whether the process was ending anyway, in which case nothing is reported. The poison could end it in between.
Apart from that, the report could be written before the count went up.

**Fix.** Both the question and the count come before the poison. And only a page that vanished with the staging area is ever left unreported, never one that the volume lost. It costs nothing.

The report's other figures were read for the same flaw. `killed_past_total` is set before the kill. `paged_out_bytes` can still miss the batch that is on its way as the job ends.

**Test.** `test_a_lost_page_is_reported_though_its_sigbus_ends_the_job_at_once` stalls the pager after the poison. It failed without the fix.
