# Bug 2040: an earlyoom that starts after swap is on never acts

Status: open, and no fix has been tried. Found by: programs that were written after public bug reports.

**How it shows.** A service that is not paged leaked until the host ran out. `doctor` did not name earlyoom.

**Cause.** earlyoom acts only when swap runs low too, and counts swap that the leak may not use. The agent looks for it only as it turns swap on.

**To try.** Look again from time to time, and in `doctor`.

**Test.** `package/test_neighbours`, which is expected to fail.
