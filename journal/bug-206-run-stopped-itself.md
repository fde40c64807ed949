# Bug 206: `run` stopped itself for good, and `fg` failed after a called loan

Status: fixed. Found by: an independent tester. It came with the fixes of [bugs 54](bug-54-limit-written-during-a-loan.md) [and 58](bug-58-local-loan-is-late.md).

**Cause.** A stopped `run` is resumed for 3 s so that a loan can leave, and then stops again. It took the signal of its watchdog's death for that too. Its shell thinks that the job runs
meanwhile, so an `fg` sent no `SIGCONT`. And once the command had exited, `run` never stopped again.

**Fix.** `LoanInterlude` holds that state for both of `run`'s waits. Only the signal of `resume()` begins it, and if the job gets the terminal meanwhile, `run` resumes the job itself.

**Cost.** In those 3 s the shell lists the job as running, and ignores a `bg`.

**Tests.** `test_a_watchdogs_death_beside_a_stopped_program_does_not_stop_the_pager` and three of the four cases of `test_fg_resumes_a_job_whose_loan_was_called` fail without the fix. They are the tester's cases.
