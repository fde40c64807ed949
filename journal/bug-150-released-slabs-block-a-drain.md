# Bug 150: slabs that a living volume had released came back, and the donor's drain never ended

Status: fixed. Found by: an independent tester. It was left by the fix of [bug 103](bug-103-released-slabs-come-back.md).

**Cause.** The donor's disk had hung, failed or been rolled back, so the slabs were there again after its restart. The volume had closed its link, and had no reason to call.

**Fix.** A volume calls each former donor that is still a peer: after 8 s, then after twice as long each time up to five minutes, for a week. The welcome has unknown slabs released.

**Cost.** Those calls. A drain may wait up to five minutes for one. A disk that is rolled back to before a volume's death is [bug 198](bug-198-rolled-back-disk-keeps-the-dead.md).

**Test.** `FormerDonor.*` in `tests/unit/unnoticed_damage_test.cc`. It fails on 233727e.
