# Bug 2253: a repair whose witness was out of reach pulled four times `repair_rate` through the borrower

Status: fixed. Found by: an independent check of the fix of [bug 2181](bug-2181-a-witnessed-copy-was-taken-on-trust.md), which caused it. It was never released.

**How it showed.** With three copies, one donor dead and the heir cut off from a survivor, the borrower read 384 MiB for 96 stored, at 32 MiB/s under a rate of 8.

**Cause.** An heir with no witness doubts everything, and the volume took that for a witness that disagreed everywhere. The scrubber then read every row from every member, with no pace.

**Fix.** When everything is doubted, only the first 256th of the slab is compared. Disputed rows are read at a sixteenth of `repair_rate`.

**Cost.** Up to a sixteenth more traffic than that rate, while there are such rows.

**Test.** `WitnessedRefill.IsReadOnlyOnceIfTheHeirCannotReachTheWitness`.
