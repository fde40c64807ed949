# Bug 2122: letting go killed at the limit of a cgroup inside the container

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** An idle step of 84 MiB under a limit of 64, inside a job with 256, was killed when `attach` got `SIGTERM`.

**Cause, fix and cost.** Those of [bug 2018](bug-2018-attach-ignored-the-slices-limit.md).

**Test.** `attach_heeds_an_inner_limit` in `tests/swap/ways_in.sh`.
