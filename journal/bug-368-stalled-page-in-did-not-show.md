# Bug 368: a stalled page-in did not show in the status

Status: fixed. Found by: the promise check.

**How it showed.** In `swap_figures` a program waited 7 s for silent donors, and the status gave no reason.

**Cause.** Only a container whose pages could not leave counted as waiting.

**Fix.** The adviser also looks for a thread that sleeps in a page-in.

**Test.** `shows_a_stalled_page_in` in `tests/swap/waiting.sh`.
