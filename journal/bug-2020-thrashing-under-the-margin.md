# Bug 2020: the margin was never lifted from a container that thrashed just under it

Status: fixed. Found by: an independent check after public reports.

**How it showed.** A service that had used up its allowance, and fitted in its limit, read its hot file from disk again and again.

**Cause.** A container counted as held back only well past `memory.high`. Reclaim kept this one at that mark, by dropping the file.

**Fix.** It is stuck too if it keeps running into its margin while its allowance is used up, or while what cannot be paged fills 15/16 of the margin. The margin stays off for as long as either holds and it needs the room. This is for margins only: `run` would kill a job that it took for stuck.

That service, at 155 MiB of 160, then read nothing again in four runs of five. In the other it still did, with its margin gone. Written pages stay resident once an allowance is full, which is
[bug 2015](bug-2015-a-burst-fills-the-allowance.md): the four had 1 to 3 MiB of those, and 4 MiB would leave it no room.

**Cost.** Such a container is without its margin, as under plain swap.

**Test.** `test_allowances`: `hot_file_gets_the_margin_once_the_allowance_is_used_up`, and `StuckWatch.AContainerThatThrashesAtItsMarginIsStuckOnlyIfItCanPageLittle`.
