# Bug 174: on a steadily slow link, reads and writes never ended

Status: fixed. Found by: an independent tester.

**How it showed.** Below about 800 kbit/s for each volume, a read of 1 MiB got no answer, while the link stayed full.

**Cause.** Only a whole frame ended a donor's silence. One that took over 4 s was hung up on and asked for again.

**Fix.** A donor is not silent while a payload is coming in from it, or its host is acknowledging one that is going out.

**Cost.** A donor that sends a byte at a time is now left after 20 s, as one that talks and does not answer is; other copies are read meanwhile. That same limit
means that a link must still carry one frame of 256 KiB in 20 s, about 100 kbit/s for each of its connections. Below that, reads wait until it is faster.

**Tests.** `tests/device/test_slow_link.py`. Both cases fail on 233727e.
