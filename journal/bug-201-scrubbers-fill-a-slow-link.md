# Bug 201: idle volumes' scrubbers filled a slow link for good

Status: fixed. Found by: an independent tester.

**Cause.** It came with the fix of [bug 165](bug-165-damage-counted-as-protection.md). Each volume read 128 KiB/s from each member, however small it was and however slow the link.

**Fix.** After each sample a scrubber rests 50 times as long as that took, and passes begin at least ten minutes apart.

**Cost.** Damage is found later: in a small volume after up to ten minutes, and in one of over about 100 GiB, or behind a slow link, after more than a day.

**Test.** `Scrubber.ReadsASmallVolumeOnceInTenMinutes`. It failed without the fix. The tester's case held, once.
