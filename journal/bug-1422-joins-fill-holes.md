# Bug 1422: joining regions got a job killed within its total

Status: fixed. Found by: an independent check of the policy, in a guest. No release has it.

**How it showed.** A job touched 264 MiB, leaving out 60 pages of each 2 MiB, under `--memory 128M --total 272M`. It was killed for using 275.4 MiB.

**Cause.** A region that was leaving was joined if it lacked at most 64 pages. The join filled those, and they then counted toward the total, in swap or not. So a job could grow by a seventh.

**Fix.** Only a region that has all its pages is joined. The others leave as small pages; what that costs real programs was not measured.

**Test.** `EvictionTest.RegionsWithFewHolesLeaveWithoutGrowing` fails without it.
