# Bug 140: programs that keep rewriting their memory outlast the audit's 180 s

Status: open. Found by: the audit.

**How it shows.** `make audit OPTIONS="--seed 42101 --trials 8 --parallel 4"` broke 4 of 9 trials on a779cf9, on a busy machine: `strings` took 200 to 317 s.
On b583d3d it broke 3, with 183 to 229 s. No page was lost or wrong.

**Cause,** probably: four clusters share one disk, and page-outs go at its pace, the more so now that donors write through.

The first trial alone, on four cores of a machine with a load of about 100, broke it too: `sort` took 213 and 215 s, and nothing else was wrong.
On 32d0031, at loads of 170 to 340, [so did every trial that ended](promise-checks.md#the-long-checks-on-32d0031).

**Tried: writing less.** `strings` pages out into holes, and a donor writes the gaps of up to eight pages between them too. We narrowed those gaps. We also had the volume leave a stripe until half of it is free,
not a quarter, and search all of it for a run of free rows. One run each of `strings` as the audit runs it, on 17 hosts with no faults:

| holes are filled once a stripe has | widest gap, in pages | GiB to donors | GiB written | writes |
|---|---|---|---|---|
| a quarter free, as it is | 8, as it is | 5.9 | 10.0 | 139,000 |
| a quarter free | 0 | 5.3 | 5.3 | 536,000 |
| half free | 8 | 5.6 | 9.0 | 115,000 |
| half free | 2 | 5.5 | 6.4 | 271,000 |
| half free | 0 | 5.3 | 5.3 | 480,000 |

So bytes can be had only for operations. That disk did 33,600 writes of 4 KiB a second, or 1,185 MiB/s in large ones. By those figures the best row saves an eighth of its time, for up to half as much borrowed memory again,
and narrower gaps lose. `puppet` and `model`, which are late too, write only 1.00 and 1.03 times what they send, and could gain nothing. None of it was kept.
The runs' own times, 157 to 442 s, followed the machine's load and say nothing.

**What is left to try.** Every page-out must reach two disks before it counts, or [pages are lost](bug-21-acknowledged-before-saved.md). A log on the donor would make scattered writes large. That is a new format, with a cleaner and a replay after
each crash, and would not help `puppet`. It was not built. Nor is the disk all of it: on tmpfs the longest program [once took 145 s](independent-check.md) of the 180.

**Test.** `test_no_promise_is_broken_in_four_clusters_that_share_a_disk` is that command. It is in `make test-long`, is expected to fail, and has not itself been run: only the command has.
