# Bug 58: a local loan was not back in 2 s

Status: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** A loan came back late or never if its container was under `runc pause`, had filled it with a memfd, or had a stopped pager,
or if the disk had slowed to a quarter.

**Cause.** A loan holds the only copy of its pages. Only the helper can take them, and it is frozen with its container. Nothing kept a
container from putting what cannot be paged into its loan.

**Fix.** The gate of [bug 54](bug-54-limit-written-during-a-loan.md) also holds whoever is about to freeze the container, until the loan has
been paged out. Once unpageable shared memory takes half the resident size, the loan is cut to what can leave.

**Cost.** Pausing a container on a loan takes as long as paging the loan out. A container whose memfds outgrow its resident size is now killed
as it would be on a host that makes no loans; before, it kept its host's memory for good.

**Still open.** With a stopped pager nobody can take the pages. With no donor, a disk that has just fallen to 32 MiB/s cannot take 128 MiB in
2 s. Copies kept ahead would help with the second only for pages that are not rewritten, and a program can rewrite its loan faster than any
disk takes it; that was not tried. The only other way is to kill, which is worse. Freezing a cgroup above the container's is not held, and
memfds that grow within one count of 50 ms, or locked pages, can still fill a loan.

**Tests.** In `tests/pager/test_local_loans.py`, `test_a_paused_container_has_no_loan_to_be_late_with` and
`test_nothing_is_lent_for_memory_that_could_not_leave` fail on b583d3d. `test_a_loan_is_back_in_time_whatever_happens` is expected to fail.

Two tests had been eased, in 64b2f85 and 7d6c9e5. Their troubles are back beside them:
`test_loans_are_back_in_time_on_a_disk_that_has_slowed_since_it_was_measured` is the first as it was. In
`test_a_loan_is_back_in_time_though_faults_wait_for_pages_on_donors`, pages are on the donors that fall silent. It resumes them after the
loan is timed, since the program cannot finish before.

**Runs.** Under `runc pause` the loan was back in time in 5 runs of 5.

**Also still open.** A program that fits its loan can have a few pages paged before the loan comes: 504 in the last [check](promise-checks.md). Nothing was tried, and no test shows it but that check.
