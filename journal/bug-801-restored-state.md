# Bug 801: A state folder that was put back from a copy gave stale pages

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** Kill a device, copy its folder, revive it, write, kill it, put the copy back. Rewritten pages read as their older version and new ones as zeros, with no error.
The write counter went back too, so nonces would have repeated.

**Cause.** Only the folder's path was checked. Old files are sound in themselves, and donors still had the old rows.

**Fix.** There are two checks, [described with the format](../docs/state-format.md#state-that-is-not-the-latest). The file `origin` names its own inode, and is made anew by each process.
The witness, in System V shared memory, has a checksum of all live cells and copies of the counters.

| also considered | why not |
|---|---|
| The marker's inode | `cp` over the files keeps it. |
| A number that each revival raises | A copy of a running volume's folder has the right one. |
| A witness in a file beside the folder | It is put back with the parent, and a mount point has no parent in memory. |
| A witness in `/dev/shm` or `/run` | It could be swapped out to the volume that waits for it. |
| A witness in `disk_directory` | A store to it would wait for a disk that hangs. |
| Asking the donors | A revival waits for none. |
| Refusing state whose witness is missing | `ipcrm`, or a new IPC namespace, would cost a host its swap. |

**Cost.** Two stores and a multiplication for each cell that changes, and 8 KiB and one segment for each volume. The state's version stays 1.

**What is left.** Without its witness, a volume does not notice a copy that was made since its last start and written over the same files.
After going back to a build that keeps no witness, a volume with no donor at all that only trims there is refused by the next upgrade.

**Test.** `device/test_old_state.py` fails without the fix. `LastingState.AgreesWithItsWitnessAfterEveryInstruction` shows that no kill causes a refusal.
