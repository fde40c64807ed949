# Bug 245: after a false report of a death, a donor ignored the true one

Status: fixed. Found by: reading the second fix of [bug 113](bug-113-new-boot-id-is-no-proof.md).

**How it showed.** A clone reported a living volume dead, and went away. When the volume's host later rebooted, its report was answered as refuted, and the slabs stayed. No page was lost.

**Cause.** A donor kept a refutation for whichever witness came next.

**Fix.** Each report has a random id, and a refutation answers only the report with that id.

**Cost.** The id travels in the farewell's request id, within version 5. Beside an older agent or donor all is as before.

**Test.** `PresumedDeath.ThatWasRefutedDoesNotRefuteTheNext`, which fails without the donor's comparison of ids.
