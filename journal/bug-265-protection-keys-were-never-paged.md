# Bug 265: memory that had a protection key was never paged, and the container stood still

Status: fixed. Found by: an independent tester.

**Cause.** `UFFDIO_MOVE` refuses unless both mappings have the same protection key, and the staging area always had key 0.

**Fix.** When pages do not move, the pager asks which keys the process has allocated, and tries the rest with each of those on the staging area. The helper opens every key to itself when it
starts, since it must write to a page that has been through a fork. Its filter now allows `pkey_mprotect`.

Pages still stay resident if the program has freed their key, which `pkey_free(2)` leaves undefined, or had forbidden itself `pkey_mprotect` before it got its helper.

**Cost.** On a processor with keys, one more round trip to the helper for a region in which some page did not move; in a program that uses keys, up to one more batch for each. Unmeasured.

**Test.** `test_memory_that_has_protection_keys_is_paged`, under qemu on Linux 6.12: three keys in one region, a fork, and a read-only part. On 7fd321d the program is killed. No real processor with keys was tried.
