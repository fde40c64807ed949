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

**A folder with no witness** still looked like an upgrade: a copy that ac820ce had left, or one whose `witness` was deleted. Now a volume that has had that file needs it.
That it has had one is told by `origin`, and by an empty file in its folder on local disk, which a thread of its own makes, so that a frozen disk holds up no revival.
At first one of the disk's workers did, and an upgrade beside a frozen file system then left an eighth of the local pages waiting (`test_an_upgrade_reads_from_a_frozen_disk`).
It costs a volume whose `witness` alone is deleted, as with any other of its files. With the real ac820ce, a copy from before the upgrade is refused, and going back and forth still works.

**What donors know** is not enough. They hear of no trim and of no page on local disk. The epoch that they keep rises only with a new connection, and the slabs that they list change only with a new stripe.
So a rewritten page shows in neither, and a page that the old folder lacks is read as zeros without any donor. To tell them more would make each trim wait for a donor, and each revival too, against R2.

**What is left, and why no fix is possible.** Take a volume that ac820ce runs, kill it, and copy its folder. In one history it is upgraded at once. In another, ac820ce revives it and trims a page, and the copy is put back over the files before the upgrade.
The trim has changed only the folder, so no later program can tell the two apart, and the first must be accepted. The same holds for whoever takes every witness back in time along with the folder:
a new IPC namespace, and also the note on local disk removed, or an inner witness that the kernel has wiped, or one that could not be locked in memory.
After going back to a build that keeps no witness, a volume with no donor at all that only trims there is refused by the next upgrade.

**A copy that was accepted** in one random run gave no stale page. A copy in which no page has changed is accepted on purpose, since it is the latest state.
`test_a_copy_is_accepted_only_if_no_page_has_changed` holds that under random requests.

**Test.** `device/test_old_state.py` fails without the fixes, and its case of a trim by 0.1.0 is expected to fail. `LastingState.AgreesWithItsWitnessAfterEveryInstruction` shows that no kill causes a refusal.
