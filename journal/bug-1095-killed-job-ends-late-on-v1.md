# Bug 1095: on cgroup v1, a job that was killed in a full pool ended late

Status: fixed. Found by: an independent check of the fix of [bug 829](bug-829-killed-job-keeps-a-full-pool.md).

**How it showed.** In guests on a busy machine it took 120 to 180 s, where cgroup v2 took 6.

**Cause.** The writes did fail, but the thread stayed in `try_charge_memcg`, which goes through all of the job's pages up to sixteen times before it looks at its signals.

**Fix.** The server also takes the killed process's memory, with `process_mrelease`. Then few pages are left to write, and the charge fits.

| three runs each, on Linux 6.1 | ended after | writes meanwhile |
|---|---|---|
| before | over 60 s | 170,000 to 225,000 in the two that were counted |
| after | 0.6 to 3.1 s | 500 to 5,100 |

**Cost.** None seen. The call frees no shared memory, and needs Linux 5.15.

**Test.** `test_a_killed_job_ends_within_30_seconds_on_cgroup_v1[full_pool]`.
