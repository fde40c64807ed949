# Bug 381: the areas waited for the lock of the swap's folder

Status: fixed. Found by: `test_a_shortage_under_a_flood_within_the_usual_limit_ends`.

**How it showed.** A guest that was short of memory under a small flood hung once in six runs. A dozen more passed. With the donors paused for 12 s as the flood began,
the first run hung, with 18 MiB available and both processors idle. A real-time monitor then had sysrq print every stack:

| thread | where |
|---|---|
| The adviser | `open` → `d_alloc_parallel` → direct reclaim → `swap_writepage` → `wbt_wait`. A lookup holds the folder's lock as a reader. |
| All four areas | `unlink` → `down_write`. After each sweep they removed the mark `unswept`, whether or not it was there. |
| The agent's loop | `access` → `down_read`, behind those |

The watchdog had killed twice, but only an area's own thread can fail its writes. A ramfs remembers no missing name, so each look for a missing file takes the lock and
allocates. The adviser's was probably `host-settings`. The first hang left no trace, so it is not proven to be this one.

**The fix.** Once it serves, an area's thread does not touch that folder: the server's main thread reads and writes the marks for it. `host-settings` now always
exists, so that the adviser cannot keep a standby from taking over either.

**Cost.** None.

**The test,** `test_pages_move_while_others_hold_the_locks_of_its_folders`, holds the locks of that folder, of `/run` and of the agent's folder while a container pages. Before the fix it hung. After it, that passed 18 times, the scene with paused donors 11, and the
flood's own test 7, with no failure.

**A wrong guess:** that reconnecting uses up the reserved sockets. Donors that were paused for 14 s, with sockets at `tcp_mem`, cost no more than the pause.

**What is left,** by reading: a takeover creates files in the folder, so it would wait for a command such as `doctor` that was caught in the same way.
