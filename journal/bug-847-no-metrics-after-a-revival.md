# Bug 847: After a revival a volume had no metrics

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** After an upgrade or a revival, `status` showed lost pages and `/metrics` had no series of that volume, so no alert could fire.

**Cause.** A volume got series once it had paged out, which each process counts from zero.

**Fix.** It gets them if it stores anything, or has read or lost a page. There is no cost.

**Test.** `test_a_revived_volume_has_metrics` fails without the fix.
