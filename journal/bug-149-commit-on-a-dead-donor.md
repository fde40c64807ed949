# Bug 149: a page was committed to a donor that had died before the last "0 degraded"

Status: fixed. Found by: an independent tester.

**How it showed.** One donor acknowledged a write or a move, and lost power. The other's disk was slow. The status showed nothing degraded, the second
donor answered, and the page was committed with one copy. The loss of that donor, the first since the status, lost it.

**Cause.** The status counted only pages that were already committed. And a write was committed to a donor that had long been silent.

**Fix.** A write under way counts as degraded unless every donor of its stripe has answered since the status was asked for. It is written again if one of them has been silent for `repair_after`.

**Cost.** With nowhere else to go, such a write now waits for the silent donor. `degraded_bytes` can exceed `stored_bytes` by what is in flight.

**Test.** `WriteUnderWay.*` in `tests/unit/unnoticed_damage_test.cc`. It fails on 233727e.
