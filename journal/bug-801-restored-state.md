# Bug 801: A state folder that was put back from a copy gave stale pages

Status: partly fixed. Found by: an independent check of the operator's tools.

**How it showed.** Kill a device, copy its folder, revive it, write, kill it, put the copy back. Rewritten pages read as their older version and new ones as zeros, with no error.
The write counter went back too, so nonces would have repeated.

**Cause.** Only the folder's path was checked. Old files are sound in themselves, and donors still had the old rows.

**Fix.** There are two checks, [described with the format](../docs/state-format.md#state-that-is-not-the-latest). The file `origin` names its own inode, and is made anew by each process.
The witness, in System V shared memory, has a checksum of all live cells and copies of the counters.

That left a copy made since the last start, written over the same files, and revived in a new IPC namespace. So a second witness lies behind the end of a file in the folder,
where `read` does not reach. If it is blank and the file's ctime has changed, the file was overwritten.

| also considered | why not |
|---|---|
| The marker's inode | `cp` over the files keeps it. |
| A number that each revival raises | A copy of a running volume's folder has the right one. |
| A witness in a file beside the folder | It is put back with the parent, and a mount point has no parent in memory. |
| A witness in `/dev/shm` or `/run` | It could be swapped out to the volume that waits for it. |
| A witness in `disk_directory` | A store to it would wait for a disk that hangs. |
| Asking the donors | A revival waits for none, and they hear of no trim and no page on local disk. |
| Asking the agent | It may be away, or have restarted. |
| The files' ctime alone | A container runtime that relabels the folder would cost the volume. |
| A file that is renamed before each acknowledgement | That allocates memory and takes the folder's lock, on the path of swap. |
| Refusing state whose witness is missing | `ipcrm`, or a new IPC namespace, would cost a host its swap. |

**Cost.** Four stores and a multiplication for each cell that changes, and 12 KiB and one segment for each volume. The state's version stays 1.

**What is left.** Without the segment, a volume does not notice a folder that is replaced whole by a copy that ac820ce left, which looks like an upgrade. Nor a copy after which `witness` was deleted,
or one of a process that could lock no memory.
After going back to a build that keeps no witness, a volume with no donor at all that only trims there is refused by the next upgrade.

**Test.** `device/test_old_state.py` fails without the fix, and its case without either witness is expected to fail. `LastingState.AgreesWithItsWitnessAfterEveryInstruction` shows that no kill causes a refusal.
