# Bug 801: A state folder that was put back from a copy gave stale pages

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** Kill a device, copy its folder, revive it, write, kill it, put the copy back. Rewritten pages read as their older version and new ones as zeros, with no error.
The write counter went back too, so nonces would have repeated.

**Cause.** Only the folder's path was checked. Old files are sound in themselves, and donors still had the old rows.

**Fix.** One rule: the files are accepted only if the witness in the folder vouches for them. See [the last section](#one-witness-and-no-excuses). What follows until then is how it got there.

**The first fixes.** There were two checks, [described with the format](../docs/state-format.md#state-that-is-not-the-latest). The file `origin` names its own inode, and is made anew by each process.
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

**What was left, and why no fix seemed possible.** Take a volume that ac820ce runs, kill it, and copy its folder. In one history it is upgraded at once. In another, ac820ce revives it and trims a page, and the copy is put back over the files before the upgrade.
The trim has changed only the folder, so no later program can tell the two apart, and the first must be accepted. The same holds for whoever takes every witness back in time along with the folder:
a new IPC namespace, and also the note on local disk removed, or an inner witness that the kernel has wiped, or one that could not be locked in memory.
After going back to a build that keeps no witness, a volume with no donor at all that only trims there is refused by the next upgrade.

**A copy that was accepted** in one random run gave no stale page. A copy in which no page has changed is accepted on purpose, since it is the latest state.
`test_a_copy_is_accepted_only_if_no_page_has_changed` holds that under random requests.

## One witness, and no excuses

The argument above assumed that state with no witness must be accepted. Every further sign (the segment, a new `origin` for each process, the ctime stamp, the note on local disk) served to guess whether a blank witness
was an upgrade or a copy. Refusing both needs no guess. The witness in the folder is made with the volume, is in no copy, and is changed by every process, so it cannot be stale.

| option | |
|---|---|
| **Only the witness in the folder** | Chosen. About 240 lines go, and half of the witnesses' stores for each cell. |
| Only the segment | A device that restarts in a new IPC namespace, as a container does, would lose its volume. |
| Both, either sufficing | A segment goes stale while the volume runs in another namespace, and then vouches for an old copy. It would need a third sign to tell. |

The segment was kept for fear that a kernel wipes the bytes behind a file's end when it swaps the page out. Tried on Linux 6.1, 6.12 and 7.3, with a tmpfs page paged out to a RAM disk until `mincore` showed it gone:
each kept them. A kernel that wiped them would cause a refusal, never a stale page, and only on a tmpfs that is swapped.

**Cost.** `device --state` no longer takes over a volume from 0.1.0. A folder whose `witness` was overwritten is refused even if its files are the latest.
A volume that 2642cefe began leaves its segment of 4 KiB until the next reboot. Swap is exempt: a refusal would kill every paged container, and no backup restores its ramfs.

**Test.** `device/test_old_state.py::test_state_that_nothing_vouches_for_is_refused`; 2642cefe serves the stale page once the note is gone. `swap/test_lasting_state.py` revives swap without witnesses.
`LastingState.AgreesWithItsWitnessAfterEveryInstruction` shows that no kill causes a refusal. The real 2642cefe's state revived whole, also in a new IPC namespace, and that program took the volume back afterwards.
