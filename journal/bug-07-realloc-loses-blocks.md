# Bug 07: `realloc` lost whole blocks beside a long or unusual discard, a paused pager, `docker pause` or `strace`

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** Where the order of moves mattered, each event had to be found in the registers of a stopped thread. A call that the pager did
not know, a thread that did not stop in time, or a pause of its own made it give up every page that was moving.

**Fix.** [Markers](bug-01-calloc-returns-old-bytes.md) show where the pages went. It is enough that no thread can begin another call, and
nothing depends on a clock. Threads that a debugger has are not frozen, as was suggested: before it lets a mover go on, the pager waits
until each of them sleeps.

**Cost.** Under a debugger, a move of cold pages waits up to 30 ms of processor time for each thread that never sleeps.

**Tests.** `threads_move_cold_pages_beside_an_unusual_discard`, and `moves_under_a_debugger`, which now demands every page. Both fail on b583d3d.
`Outcome.FollowsAThreadThatCannotBeHeld`. No test of the project pauses the pager or the container during a move; the review's five programs do, and each held four times, three of them on crowded cores.
