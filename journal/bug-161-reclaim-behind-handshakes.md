# Bug 161: a reclaim waited behind thousands of key exchanges

Status: fixed. Found by: an independent tester, by reading.

**Cause.** A donor did each key exchange as its Hello came, on the thread that also hears of a reclaim. Behind 4,000 Hellos a reclaim of 16 MiB took 1.07 s, of the 2 s
that it has. The approved suite of [bug 106](bug-106-fips-mode.md) is slower still. No reclaim was seen to miss its time.

**Fix.** After 4 ms of exchanges the rest wait, in the order in which they called, until the loop has done all else that is due. The same reclaim then took 0.17 s. One run each.

**Cost.** None known.

**Test.** `tests/storm/test_handshakes.py`. It fails on 233727e.
