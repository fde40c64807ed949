# Bug 803: After `disk_directory` had moved, the next revival lost the pages on local disk

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** Stop the agent, move the directory, change the setting, start it. The volume ran on. After the next upgrade or revival, every page that was only on local disk was `EIO`.

**Cause.** The state kept the first directory for good. A revival made that path anew, found it empty, and gave the slabs up.

**Fix.** The folder is pinned, and no file moves. See [the last section](#pinning-after-all). What follows until then is how it got there.

**The first fix.** A volume took its files to the directory that each new agent names. Each file's worker renames it, or copies it from its open descriptor, between two requests.
The state lists both directories until all have moved. A revival gives up a slab only once an agent has spoken and its directory has been searched.

Only looking in the new directory, as first suggested, is not enough. `mv` to another file system makes a copy, and the volume goes on writing to the deleted originals.

**Cost.** Pages wait while their file is copied. With no agent, a page whose file has really gone waits for one instead of failing.

**Deleted files.** A kill before the agent was back lost what had been written to them. Now the volume looks twice a second, and copies them to `DIRECTORY.rescued`.
To put them back at their old path would spoil an `ln -s` or a mount that follows the `mv`. To refuse writes would stop the volume, and not save those made during the `mv`.

**What was left.** A kill before that copy has ended, or a parent directory with no room or no right to write. The bytes then have no name, and the loss is visible.

**Why only a second name could help.** The volume cannot tell the reads of `mv` from those of a backup, so it acknowledges writes that the copy lacks. Once the file is deleted and the volume killed, those bytes are nowhere.

**Tried: hard links beside the directory,** made by hand for a running device. They did save every page from a kill at once. But they cannot be made where `disk_directory` is a mount point (`EXDEV`).
And when the volume had ended, its 32 MiB stayed taken. An agent could tidy up beside its own directory, but not beside one that has been moved away, and ac820ce not at all.
So each host would get a second folder in `/var/lib` that can leak up to `disk_limit`, to guard against deleting the only copy of pages. It was not built.

**Tried: forbidding the deletion,** with `chattr +a` on the volume's folder, set by hand. Every page then outlived a kill at once. But `rm -rf` failed, as the second half of `mv` would, and [that way of moving](../docs/state-format.md) is documented.
Nor could root remove the folder after the volume had ended, until the flag was lifted by hand, which ac820ce would never do. It also takes `CAP_LINUX_IMMUTABLE`, which a container lacks by default. It was not built.

With a second name and a refused deletion both ruled out, only a process that keeps the files open is left. That one can be killed too.

## Pinning after all

The attribute had been rejected so that `mv` to another file system would work, and that is the one way of moving that loses pages. Now `mv` fails, and the originals stay.
The poll for deleted files, `DIRECTORY.rescued`, the copying of files and the wait for an agent to say where to look are gone.

| gap | answer | also considered |
|---|---|---|
| A folder above can still be renamed. | The state has the folder's file handle, and new files are made through its descriptor. | Pinning `disk_directory` stops the agent's own renames there, and still leaves its parents. Asking the agent fails while it has the old setting. |
| `rm -rf` deletes the link beside the folder, and the agent then takes the folder for a dead volume's. | A second link, inside. | |
| An operator replaces a failing disk. | New slabs go to a new folder, and the old ones drain as a donor's do. | Keeping the first directory for life was planned, but a volume then could not leave a bad disk. |
| The new directory has a copy of the folder. | The new folder has another name, so the copy is never read. | |
| A dead volume's folder cannot be deleted. | The agent lifts the attribute, as do `cluster down` and the package's removal. | |
| The user is not root, or the file system lacks the attribute. | A warning. A deletion is then the loss of that disk, and shows as one. | Refusing local disk would stop such devices whenever donors are full. A mode of 0500 does not bind root, and stops the volume's own new files. |

**Wrong guesses.** The first version let old slabs stay in use, and `test_a_volume_leaves_a_bad_disk_for_a_sound_one` hung on its frozen disk. The second drained them, but erased their headers and removed the old folder.
Those writes hung too, and a process with a hung thread cannot exit, so its successor had no disk at all. Now nothing is written to a disk that is being left, each folder has its own workers, and a `chattr` process unpins it.

**Cost.** A move takes room under `disk_limit` for a stripe at a time, and eight more threads. The attribute does not stop root from truncating a file, or from lifting it.
A volume that 2642cefe left dead has no handle yet, so it must be revived before its directory is renamed.

**Test.** `device/test_moved_disk.py`. Against 2642cefe its kill in the middle of a move and its rename beside a running agent give `EIO`.
State that the real 2642cefe left after a rescue, and after a move, revived whole.
