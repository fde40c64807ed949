# Bug 362: in a full pool, a stale or lost slab stopped writes for good

Status: fixed. Found by: the work on [unparking](unparking.md#torn-slabs-bug-362), whose first fix left this part.

**How it showed.** The pool had no room for another stripe, and the borrower no local disk. A donor came back stale or empty, or stayed away. Its stripes stayed degraded and took no writes, though it, or another, had room for its part.

**Cause.** The only repair was to move pages to a whole new stripe.

**Fix.** Once a search for any stripe has failed, the `StripeChecker` rewrites a stale member's wrong rows, and the `MemberReplacer` rebuilds absent members into single new slabs.
Each row is checked against its pages' seals first, and its sources are never written to.

**Tried first.** A blank slab took the member's place at once, marked as damaged, and was then mended. That cannot serve for a donor that may return, whose slab must be kept until the new one is complete.

**Cost.** One stripe at a time, with 64 rows in flight. The formats stay.

**Tests.** `device/test_repair_in_place` fails without the fix. `RepairInPlace` adds load and kills.
`CannotBeMended` shows that a slab stays counted as degraded if no right row is left, or its donor refuses or loses the mending. Six of its nine cases fail if the checker ignores a failed mending.
Two older tests asked that a wrong copy stays degraded in a full pool, which was this bug. They now ask that it is right once the volume counts as whole:
`ATornSlabWithWrongBytesNeverCountsAsProtection` and `RemembersWhichCopiesAreDamaged`.
