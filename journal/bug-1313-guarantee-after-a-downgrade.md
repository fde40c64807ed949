# Bug 1313: an inner `memory.min` is lost in a downgrade

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of the fixes to the adviser. It came with the fix of bug 1280.

**How it shows.** The adviser has lifted a `memory.min` of 96 MiB, and an older agent then takes its place. After `swap off` the file still holds 4096. To turn swap off before the downgrade avoids it.

**Cause.** The older agent does not know the attribute `trusted.spillway.min`.

The fix stays, since such a container could not be paged at all before.

**Test.** None: it needs an older build.
