# Bug 2248: an agent does not start once the tmpfs of its slabs is full

Status: fixed. Found by: an independent tester of the fix of [bug 2003](bug-2003-another-directory-loses-parked-slabs.md), which caused it. It was never released.

**How it showed.** Every start ended with "No space left on device".

**Cause.** The list of folders on disk was written at each start, and a failure was fatal.

**Fix.** It is written only if it has changed, and a failure is a warning. **Cost.** None.

**Test.** `test_an_agent_starts_though_it_cannot_note_its_directory`.
