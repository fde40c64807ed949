# Bug 1287: a total of exactly the resident size is ignored just after a start or a change

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: the case of [bug 60](bug-60-total-lowered-to-the-resident-size.md), under the swap engine.

**How it shows.** On cgroup v1, a container has a `spillway.memory` of 64 MiB. `runc update --memory 64M` follows its start at once, and succeeds. It then grows to 200 MiB, and lives.
The same happens just after another change of its limit. A second later the write is heeded.

**Cause.** `SameLimitWatch::is_written` drops a write that comes within 100 ms of its making, or of any change of the limit, since it might be the late event of that change.

**A failed attempt.** With those 100 ms taken out, the test still failed. By the source, the write is also dropped until the next look has settled the record's two imposed limits.

**Test.** `swap/test_total_lowered_twice` is expected to fail.
