# Bug 808: with `disk_copy`, one reclaim destroyed last copies

Status: fixed, by refusing the setting. Found by: an independent check of the promises.

**How it showed.** The borrower's disk failed while idle. The status said 0 degraded, and one reclaim lost every page.

**Cause.** A donor dropped a cache whenever it would have parked a slab: in a reclaim, with or without the volume's answer, for a fair share, and when a lease ran out.
Nobody had read the other copy.

| considered | why not |
|---|---|
| Read the local copy before answering a recall | A paused borrower cannot answer, and a donor that crashes does not ask. Gigabytes cannot be read in 2 s, and a sample says nothing of one bad sector. |
| Keep a cache as unsaved pages, and park it | A borrower's setting would make a donor with default settings late, without bound. One donor's crash would still lose pages. |
| Write caches through | That leaves the setting no purpose, and a page with one donor. |

**Fix.** The agent refuses `disk_copy = true`, and the code for caches is gone. A donor keeps an older borrower's slabs as it does any others.
A volume that is revived with such stripes takes them for partly local, and moves their pages to donors.

**Cost.** The setting, with [what it gained](remote-memory.md). Its users must remove it before they upgrade, and then need twice the memory on donors.

**Test.** `test_a_copy_there_may_not_stand_in_for_a_donors`. It fails on ac820ce. The tests of the setting went with it.
