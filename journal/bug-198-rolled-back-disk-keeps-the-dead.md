# Bug 198: a donor's disk that was rolled back brought back a dead volume's slabs, and its drain never ended

Status: partly fixed. Found by: an independent tester.

**Cause.** The donor had confirmed the release, so the borrower's agent forgot the only key to those slabs. To the donor they look like a paused borrower's. A power cut just after a release can do the same. No page is lost.

**Fix.** The agent sends a confirmed release again after 10 s, and then whenever the death is twice as old, for a week.

**Cost.** Some 17 more calls to each donor of each container that ends. Slabs that come back can stay for as long again as their container had been dead.

**What remains.** Reminders are kept only in memory, at most 32,768 of them, and are not sent for containers that died in a reboot. A backup can be of any age, so no bound would end the bug.
Leave `disk_directory` out of backups, or [remove the slabs](../docs/maintenance.md#slabs-of-a-host-that-is-gone).

**Tests.** `test_a_disk_that_is_rolled_back_keeps_no_slabs_of_the_dead`, which failed without the fix. Its case with a restarted agent is expected to fail.
