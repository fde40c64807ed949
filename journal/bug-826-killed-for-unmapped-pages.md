# Bug 826: a job that fitted its total was killed for pages that it had unmapped

Status: fixed. Found by: an independent check of real programs.

**How it showed.** A job of 41 MiB mapped, filled and unmapped one batch after another while swap was slow, and was killed at a total of 48.

**Cause.** A page that is unmapped while it is being written stays in the swap cache, with its slot, until reclaim meets it again. No counter tells it from a live one.

**Fix.** While the excess is no more than the unmapped swap cache, there is no verdict, and the adviser reclaims. Dead pages then go, and live ones count as swapped.

**Cost.** A container that is only just past its total is killed once its writes have ended, and so not while the device stalls.

**Tests.** `test_what_the_kernel_can_drop_does_not_count_toward_the_total`, and `AdviserPolicy.ReclaimsPagesInTransitBeforeTheyDecideAKill`.
