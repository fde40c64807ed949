# Bug 352: A container was killed for memory that it had mapped with `PROT_WRITE` alone

Status: fixed. Found by: an independent tester of the fixes, before any release had it.

**Cause.** [The fix of bug 311](refusing-calls.md) was to keep unwritable memory resident, and kept unreadable memory too. The processor lets a program read what it may write, so such programs work elsewhere, as they did on bca17be.

**Fix.** Only `PROT_WRITE` is asked for. Such a mapping has `PROT_READ` while its process is stopped for an eviction, which lets no write succeed that should fail.

**Test.** The hazard `write_only_memory` fails without the fix.
