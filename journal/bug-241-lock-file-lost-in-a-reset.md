# Bug 241: after a reset just after its first start, an agent on btrfs did not free dead borrowers' slabs

Status: fixed. Found by: an independent tester, in a real 6.12 guest. It was a gap in the second fix of [bug 113](bug-113-new-boot-id-is-no-proof.md).

**Cause.** A record was synced, but not `life.lock`, whose inode it names. So the death could only be presumed.

**Fix.** That file is synced before each record, on the same thread, for which nobody waits.

**Test.** `test_a_record_is_not_on_the_disk_before_the_lock_file_that_it_names` fails without the fix. The tester's case held, once.
