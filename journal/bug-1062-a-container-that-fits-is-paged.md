# Bug 1062: a container that fits is paged while page cache fills its limit

Status: open. Found by: the swap engine's authors, who gave it no number.

**How it shows.** A job holds 160 MiB under a limit of 256, and reads a large file. Some of its pages go to donors, against W6.

**Cause.** Even at the lowest swappiness that can swap at all, the kernel takes such pages now and then.

**A failed attempt.** A swappiness of 0 until the container is full. With the agent paused, a job that outgrew its limit then had nothing in swap, and slept for want of memory, against W1.

**Tests.** `swap/test_many_scans`, an expected failure, runs up to 60 such jobs, since most meet nothing. Of four by hand, one had 44 KiB in swap, and one 32 MiB.
`test_a_container_that_fits_pages_nothing_while_it_scans_a_file` in `swap/test_adviser` runs one, and seldom shows the bug. It fails outright if half of the job's memory leaves.
