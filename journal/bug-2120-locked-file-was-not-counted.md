# Bug 2120: `swap off` killed a container that had locked a file

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** Under a limit of 96 MiB, with a locked file of 40 and a heap of 76, `swap off` had the idle container killed, and exited with 0. So did letting go by `attach`.

**Cause.** The check that pages fit took every page of a file for one that the kernel can drop.

**Fix.** It adds the files' pages that are on neither of the kernel's lists for files. A renewal uses the same check.

**Cost.** None. Pages given back by `MADV_FREE` are on those lists, and hide as much of a locked file; they count as needed themselves.

**Test.** `a_locked_file_takes_room` in `tests/swap/ways_in.sh`.
