# Bug 2020: the margin was never lifted from a container that thrashed just under it

Status: fixed where the allowance is used up, and open where memory is locked. Found by: an independent check after public reports.

**How it showed.** A service that had used up its allowance, and fitted in its limit, read its hot file from disk again and again.

**Cause.** A container counted as held back only well past `memory.high`. Reclaim kept this one at that mark, by dropping the file.

**Fix.** It is stuck too if it keeps running into its margin while its allowance is used up. The margin stays off for as long as that holds and it needs the room. This is for margins only: `run` would kill a job that it took for stuck.

That service, at 155 MiB of 160, then read nothing again in four runs of five. In the other it still did, with its margin gone. Written pages stay resident once an allowance is full, which is
[bug 2015](bug-2015-a-burst-fills-the-allowance.md): the four had 1 to 3 MiB of those, and 4 MiB would leave it no room.

**Tried.** The margin was also lifted when locked memory filled 15/16 of it. A second check (2266) then had a container of 64 MiB killed in three guests of five, with its allowance unused: all that it could page
was being written, and only the margin makes it wait for that. A kill is worse than thrashing, so that part was undone.

**Cost.** Such a container is without its margin, as under plain swap.

**Test.** `test_allowances`: `hot_file_gets_the_margin_once_the_allowance_is_used_up`, and `StuckWatch.AContainerThatThrashesAtItsMarginIsStuckOnlyWithNoAllowanceLeft`. `hot_file_fits_beside_locked_memory` is expected to fail.
