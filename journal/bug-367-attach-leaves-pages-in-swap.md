# Bug 367: `attach` lets go while pages are still in swap

Status: partly fixed. Found by: the promise check.

**How it shows.** In `swap_contract` a program that had been let go of waited for paused donors.

**Cause.** The check lets 512 KiB for each processor pass, and one round of reading missed what was forked or moved meanwhile.

**Fix.** It goes on until three rounds find nothing.

**A second fix.** A review found that the slack is 64 MiB on 128 processors, and that `attach` still said that every page was resident.
While the cgroup is charged for any swap, `attach` now searches each tmpfs that its processes see, and the files that they have open. It reads in each file that has no more in swap than that charge.
It says that every page is resident only if the charge is gone, or if no such file, no mapping and no System V segment has a page left. Otherwise it says how much may be left, and why.

**Cost.** The search takes up to 10 s, and can bring home small files of other containers.

**What is left.** Within the slack, and with that warning: a System V segment that nobody has attached, and a part of a larger file that is mostly another's.
With no warning: a file in a tmpfs that none of the container's processes sees.

**A failed attempt.** To let nothing pass. `attach` then refused five times of five to let go of a busy job that had no such file: the counts showed 40 to 328 KiB.

**Tests.** `attach_reads_small_files_in` in `tests/swap/ways_in.sh`, and `attach_leaves_no_file_in_swap` in `swap/test_known_gaps`. `attach_leaves_no_hidden_file_in_swap` shows what is left, and is expected to fail.
