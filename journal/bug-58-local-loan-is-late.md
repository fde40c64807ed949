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

**A stopped pager** is now resumed by the agent when its loan is called, since nobody else can take the pages. That overrides whoever stopped it, and is logged.
`run` does not pass that `SIGCONT` on, and stops again if its command is stopped, so that a shell's `fg` still works.

**A program that fitted its loan was paged a little,** because it reached its limit before the pager had asked or the agent had answered. The evictor now waits for the
loan, for up to 0.5 s, while the throttle holds the program. A program of 160 MiB under 64 had 460 to 1,008 pages paged in each of 25 runs, and now none in 25. The cost is
that wait, once, where the agent has less to lend than is asked.

**Still open.** A pager that is frozen, or held by a debugger, cannot be resumed. And with no donor, a disk that has just fallen to 32 MiB/s cannot take 128 MiB in
2 s. Freezing a cgroup
above the container's is not held, and memfds that grow within one count of 50 ms, or locked pages, can still fill a loan.

**Tests.** In `tests/pager/test_local_loans.py`, `test_a_paused_container_has_no_loan_to_be_late_with` and
`test_nothing_is_lent_for_memory_that_could_not_leave` fail on b583d3d. `test_a_stopped_pagers_loan_is_back_in_time`,
`test_a_job_that_its_shell_has_stopped_gives_its_loan_back_and_stays_stopped` and `test_a_program_that_outgrows_its_limit_before_the_loan_comes_waits_for_it` fail on 233727e.
`test_a_loan_is_back_in_time_whatever_happens` is expected to fail. It and two tests of late loans now hold the pager with ptrace, where they used `SIGSTOP`.

Two tests had been eased, in 64b2f85 and 7d6c9e5. Their troubles are back beside them:
`test_loans_are_back_in_time_on_a_disk_that_has_slowed_since_it_was_measured` is the first as it was. In
`test_a_loan_is_back_in_time_though_faults_wait_for_pages_on_donors`, pages are on the donors that fall silent. It resumes them after the
loan is timed, since the program cannot finish before.

**Runs.** Under `runc pause` the loan was back in time in 5 runs of 5.

## Why no fix is possible

L1 says that nothing is paged while a loan is enough, so memory has the only copy of a loan's pages. In the promise check's `late_loans` every donor then stops lending and the disk falls to 20 MiB/s. All ways out together
carry 40 MiB in 2 s, the loan is larger, and nothing that came before could have shown it: the disk may as well fall to nothing. The memory can then come back in time only by dropping pages or killing the job, which L2 forbids too.

Copies made in advance would have to be current at every moment, so each write to a lent page would wait for a disk or a donor. That is slower than the paging which a loan is there to spare. Smaller loans only move the speed at which the
check fails. No fix is left to try for a slow disk. Loans are off by default, and without them no reclaim depends on a disk's speed.
