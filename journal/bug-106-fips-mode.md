# Bug 106: in FIPS mode no donor was usable

Status: fixed. Found by: an independent tester. It came with the fixes of bugs 19 and 36.

**Cause.** In that mode libgcrypt refuses X25519 and Poly1305, so every handshake failed and pages went to local disk, as one copy.

**Fix.** If either host is in FIPS mode, the two use [a second suite](../docs/wire-format.md#fips-mode): P-256 and HMAC-SHA-256. It proves tokens and tags payloads as the first does.
A new version of the protocol with one approved suite for all would have split every fleet in two during its upgrade, and stranded the slabs on its disks.
Overriding the host's policy was tried earlier, and libgcrypt 1.10.1 does not allow it.

**Cost.** Other hosts send what they did, within version 5. In FIPS mode a call takes one more round trip, and its exchange and tags are slower; that was not measured.
A donor knows a volume by another name in each suite, so a host should be drained and its containers ended before its mode is changed. If it is not, no page is given up:
a volume refuses such a donor while it has pages there, and repairs them or waits. But those slabs stay on its disk. Pages are still sealed with AES-OCB, which libgcrypt allows in that mode, though it is not approved.

**Tests.** `tests/device/test_fips_mode.py`, which forces the mode through libgcrypt's environment; no kernel was booted with `fips=1`. All five fail on 233727e.
