# Bug 367: `attach` lets go while pages are still in swap

Status: partly fixed. Found by: the promise check.

**How it shows.** In `swap_contract` a program that had been let go of waited for paused donors.

**Cause.** The check lets 512 KiB for each processor pass, and one round of reading missed what was forked or moved meanwhile.

**Fix.** It goes on until three rounds find nothing.

**What is left.** Tmpfs files that no process has mapped, within that slack.

**A failed attempt.** To let nothing pass. `attach` then refused five times of five to let go of a busy job that had no such file: the counts showed 40 to 328 KiB.
To read the files in instead, it would have to search every tmpfs for them, and nothing tells whose page is in swap.

**Test.** `attach_leaves_no_file_in_swap` in `swap/test_known_gaps`, an expected failure.
