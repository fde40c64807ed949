# Bug 2038: an idle container stayed up to 4 MiB over its resident size

Status: fixed. Found by: `swap/test_jobs_in_guests::test_a_job[6.12-generic-ublk-sizes]`, whose `lets_go` once never came down to 24 MiB, and then an independent check, which saw it in 6 trials of 16 at 26 MiB.

**Cause.** A write to `memory.high` reclaims, but gives up while its pages are still being written. After that only the container's own allocations reclaim.
The agent wrote the size again only for an excess of over 4 MiB. What another process reads back is charged to the container too, with the same result.

**Fix.** The agent also writes it again for any excess that has lasted 500 ms.

**Cost.** One reclaim every 500 ms in a container that cannot come down.

**Test.** `comes_down_from_a_small_excess_while_idle` in `swap/jobs.sh`. Another process reads the container 1 MiB past its size while the agent is paused.
