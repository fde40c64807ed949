# Bug 26: forked children lost cold pages in runs that passed, and other pages were given up though there was a copy

Status: fixed. Found by: an outside review of b583d3d.

| where a page was given up | now |
|---|---|
| In a child, if the order of a fork and a move was in doubt | Its [markers](bug-01-calloc-returns-old-bytes.md) tell. |
| If the kernel still held it, as for NFS, when it was moved or its process forked | It counts as out, with a copy, and so follows the change. Then the very page is moved back, to its new address. A child has the copy. |
| If it found no room for 30 s, in a young child's large call | The process stays stopped, and the pager goes on trying. |
| If the staging area could not be read | The pager goes on trying for as long as the page is there. |

A private page can now be lost only if the volume has no copy left, or if the program takes it out of the pager's staging area.

A held page cannot be moved back into a mapping that has become read-only. After about two seconds the process gets what the page holds
then, so a direct read that is slower still, into a buffer that was protected meanwhile, would be missed.

**Cost.** A process that never finds room waits for good, and shows as stalled. Moving a held page back walks the whole page map.

**Tests.** `expect_pass` fails on any lost page, read or not. With that, `test_vetted_pages_match_the_model` failed on b583d3d, as did
`test_a_page_that_the_kernel_holds_follows_a_move_and_survives_a_fork`. The last two rows have no test: we found no way to keep the kernel short of
memory for so long.
