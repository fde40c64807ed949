# Bug 2152: the upgrade from 2642cefe takes the total from running jobs of `run`

Status: open, and no fix has been tried. Found by: an independent check of the operator's tools.

**How it shows.** A job with `--memory 64M --total 128M` that was started before the upgrade grows to 210 MiB and exits with 0. Its report has the figures from before the upgrade. Its swap still has an end, and no page is lost.

**Cause.** The earlier agent held the total and kept the figures. Now `run` does both, and nobody does so for an earlier `run`.

**A fix** would have the agent judge such a job until it ends. A lower allowance alone would leave the job crawling under its throttle, with nobody to kill it.

**Test.** `test_a_job_keeps_its_terms[upgrade]` in `tests/swap/test_earlier_release.py`, an expected failure.
