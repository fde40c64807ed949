# Bug 198: a donor's disk that is rolled back brings back a dead volume's slabs, and its drain never ends

Status: open. Found by: an independent tester.

**Cause.** The donor had confirmed the release, so the borrower's agent dropped its record, and with it the only key to those slabs. To the donor they look like a paused borrower's. No page is lost.

**Considered.** Agents could keep every dead volume's key, and repeat its release to each donor for ever. A backup can be of any age, so no bound on that would end the bug, and the calls would grow with all the
containers that a host has ever run. It was not built.

**To avoid it.** Leave `disk_directory` out of backups, or [remove the slabs](../docs/maintenance.md#slabs-of-a-host-that-is-gone).

**Test.** `test_a_disk_that_is_rolled_back_keeps_no_slabs_of_the_dead`, expected to fail.
