# Bug 2211: a volume leaves a slow donor up to half a second later

Status: open. Found by: a unit test, when [stamps](bug-2002-old-disk-is-trusted.md) were added, and measured by a second reader.

**How it shows.** In simulation, quicker donors get room just as a volume has filled two slow ones. It writes 44 KiB more to those before it leaves, against 16 to 20 KiB without stamps. Half a second later it leaves as quickly as before. No page is harmed.

**Cause.** Not found. The delay matches the placer's rest after a search that found no quicker disk. Why stamps lead to such a search is not known.

**Test.** `UnsavedLimit.IsLeftAtOnceWhenQuickerDisksGetRoom` skips on this symptom alone.
