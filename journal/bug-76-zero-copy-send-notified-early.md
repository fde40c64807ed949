# Bug 76: a blocking send with MSG_ZEROCOPY put wrong bytes on the wire

Status: fixed. Found by: an independent tester.

**Cause.** A stop cut the send short, and its rest was a second send with the same flags, which took a notification of its own.
The program took the first for that of the whole, and reused its buffer.

**Fix.** The rest is sent without `MSG_ZEROCOPY`, so it is copied and takes no number.

**Cost.** That copy.

**Tests.** The hazard `a_zero_copy_send_takes_one_notification_despite_stops`, which fails on b583d3d. The tester's case holds.
