# Bug 140: programs that keep rewriting their memory outlast the audit's 180 s

Status: open. Found by: the audit.

**How it shows.** `make audit OPTIONS="--seed 42101 --trials 8 --parallel 4"` broke 4 of 9 trials on a779cf9, on a busy machine: `strings` took 200 to 317 s.
On b583d3d it broke 3, with 183 to 229 s. No page was lost or wrong.

**Cause,** probably: four clusters share one disk, and page-outs go at its pace, the more so now that donors write through.

**Not tried.** Neither this, nor the run of `tests/machines` on one machine, nor the repair of 4+2 and three copies in the simulated fleet, which both missed
their times before and were not run again.

**Test.** That command. It takes too long for CI, and has no expected failure there.
