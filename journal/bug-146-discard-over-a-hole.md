# Bug 146: on Linux 6.12, `MADV_DONTNEED` over a hole never returned

Status: fixed. Found by: an independent tester.

**Cause.** The fix of [bug 64](bug-64-discard-leaves-old-bytes.md) stops a discarding thread at the end of its call. A call over a hole does its work and fails with `ENOMEM`. The tracer took that
for a shortage and had the call made again, which raised another event, and so another stop.

**Fix.** A discard takes no memory, so it is never repeated for its result. It is repeated if it has left pages, whatever its result. That costs nothing.

**Test.** `discard_over_a_hole_while_another_thread_splits_the_mapping`, in `test_a_discard_is_whole_though_its_mapping_is_split_meanwhile`, under qemu. On 233727e its alarm ends it.
