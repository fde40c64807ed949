# Bug 140: programs that keep rewriting their memory outlast the audit's 180 s

Status: open. Found by: the audit.

**How it shows.** `make audit OPTIONS="--seed 42101 --trials 8 --parallel 4"` broke 4 of 9 trials on a779cf9, on a busy machine: `strings` took 200 to 317 s.
On b583d3d it broke 3, with 183 to 229 s. No page was lost or wrong.

**Cause,** probably: four clusters share one disk, and page-outs go at its pace, the more so now that donors write through.

**Not tried.** No fix. The first trial alone, on four cores of a machine with a load of about 100, broke it too: `sort` took 213 and 215 s, and nothing else was wrong.
The run of `tests/machines` on one machine, which missed its times before, was not run again.

**Test.** `test_no_promise_is_broken_in_four_clusters_that_share_a_disk` is that command. It is in `make test-long`, is expected to fail, and has not itself been run.
