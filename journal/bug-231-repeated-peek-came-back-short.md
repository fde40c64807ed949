# Bug 231: a peek that was made again still came back short

Status: fixed. Found by: an independent tester, attacking the fix of bug 171.

**Cause.** The repeated `recv(MSG_PEEK | MSG_WAITALL)` counted as final unless another stop had ended it, but a traced thread is woken by ignored signals too. And with `SO_RCVLOWAT` it was told not to wait, as the rest of a read is.

**Fix.** It is not final while a signal is pending, and it always waits.

**Cost.** None known.

**Tests.** The hazard `a_stopped_peek_outlasts_an_ignored_signal_and_a_low_water_mark` failed 2 runs of 2 without the fix, and passes. The tester's two cases held once each.
