# Bug 110: a clone of a host whose borrower had no donor yet freed that borrower's slabs

Status: fixed. Found by: an independent tester. It came with the fix of [bug 86](bug-86-clone-frees-a-living-volume.md).

**Cause.** With no donor the record held no address, and two empty addresses matched.

**Fix.** A record without donors is not written to the disk. And whatever a clone concludes, [a record from another boot releases nothing by itself](bug-113-new-boot-id-is-no-proof.md).

**Cost.** See there.

**Tests.** `test_what_only_looks_like_a_reboot_costs_no_page`, in which every clue matches.
