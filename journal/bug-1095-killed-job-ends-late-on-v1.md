# Bug 1095: on cgroup v1, a job that is killed in a full pool ends late

Status: open. Found by: an independent check of the fix of [bug 829](bug-829-killed-job-keeps-a-full-pool.md).

**How it shows.** In guests on a busy machine it took 120 to 180 s, where cgroup v2 took 6. Since requests are [no longer merged](bug-363-merged-reads.md), it took over 30 s in one run of three.

**Cause.** The writes do fail, but the thread stays in `try_charge_memcg` and writes again. Probably it goes through all its pages in each of sixteen attempts before it
looks at its signals, while writes fail for only half a second at a time.

**No fix was tried.** Failing them without a pause might be three times as quick, but would also fail other containers' system calls sooner.

**Test.** `test_a_killed_job_ends_within_30_seconds_on_cgroup_v1`, among the long tests, is expected to fail.
