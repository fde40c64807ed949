# Bug 55: 64 clients that had given up on a full device locked everybody out

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** A connection kept its place until its last write had ended, which with no room was never. Such a
write also blocked reads of its pages, and the trim that would have made room.

**Fix.** Departed clients have 64 places of their own. Their writes, which were never acknowledged, are given
up when more depart, or when they have waited 2 s and another client is waiting for them. For that a store
can now abandon a batch in flight; its pages keep their earlier contents.

**Cost.** The buffers of up to 64 more connections.

**Tests.** `tests/device/test_waiting_requests.py`.

**Runs.** The tests failed before the fix. The review's case held 14 times of 14.
