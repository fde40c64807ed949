# Bug 2042: a restart makes whole slabs unsaved

Status: fixed. Found by: two independent checks, of volumes and donors and of the record of clients' requests.

**How it showed.** With an `unsaved_limit` of 32 MiB, a restart took `unsaved_bytes` from 12.5 to 384 MiB, and the next reclaim took 10 s.

**Cause.** The record had one bit for a slab, which no save cleared. The next agent then waited 30 s before it saved anything, however far past the limit it was.

**Fix.** The record has the blocks that have changed since the last [stamp](bug-2002-old-disk-is-trusted.md), and what is past the limit is saved at once.

**Cost.** None. On a new or empty disk everything must still be written, and a reclaim that comes before then is late, and says so.

**Tests.** `RestartedDonor.CountsAsUnsavedOnlyWhatWas` and `SavesAtOnceWhatIsPastItsLimit`.
