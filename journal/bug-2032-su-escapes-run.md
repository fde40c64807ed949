# Bug 2032: a job that `su` starts escapes `run`

Status: open, and no fix has been tried. Found by: an independent check of the ways in.

**How it shows.** From a login session, `run --memory 64M --total 80M -- su USER -c JOB` kept 200 MiB resident, and its report was false.

**Cause.** `run` leaves the session's cgroup. logind then takes `su` for a new login, and moves it to a scope of its own.

**To try.** Have `run` say so, or kill, when its command leaves the cgroup.

**Test.** `package/test_neighbours`, which is expected to fail.
