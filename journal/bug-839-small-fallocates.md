# Bug 839: small `fallocate`s voided the limit

Status: fixed for calls of under an eighth of the limit. Found by: an independent check of real programs.

**How it showed.** A job reserved a memfd in parts of 1 MiB, and held 1,945 MiB under a limit of 256.

**Cause.** The fix of [bug 370](bug-370-one-large-fallocate.md) lent half of the host's spare memory to any thread that it found in that call.

**Fix.** The adviser measures the call. `/proc/TID/syscall` says only "running". But the file's time changes when a call ends, so what the file has gained since then
is this call's. Nothing is lent while the running calls together have under an eighth of the limit.

**What is left.** A larger call gets room for what it has allocated, and 256 MiB more. That passes a small limit even if the call would have fitted.
To clear its pages from outside, so that they could leave, [failed](bug-370-one-large-fallocate.md).

**Not kept.** To lend only to calls of over half the limit. Six calls of 64 MiB then kept to a limit of 192. But larger ones pass it as before, and the adviser would have about half the time
to save them from [failing](bug-370-one-large-fallocate.md).

**Test.** `holds_the_limit_through_small_fallocates` in `tests/swap/owners_limits.sh`.
`large_fallocates_keep_the_limit` in `swap/test_known_gaps` is an expected failure.
