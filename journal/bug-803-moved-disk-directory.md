# Bug 803: After `disk_directory` had moved, the next revival lost the pages on local disk

Status: partly fixed. Found by: an independent check of the operator's tools.

**How it showed.** Stop the agent, move the directory, change the setting, start it. The volume ran on. After the next upgrade or revival, every page that was only on local disk was `EIO`.

**Cause.** The state kept the first directory for good. A revival made that path anew, found it empty, and gave the slabs up.

**Fix.** A volume takes its files to the directory that each new agent names. Each file's worker renames it, or copies it from its open descriptor, between two requests.
The state lists both directories until all have moved. A revival gives up a slab only once an agent has spoken and its directory has been searched.

Only looking in the new directory, as first suggested, is not enough. `mv` to another file system makes a copy, and the volume goes on writing to the deleted originals.

**Cost.** Pages wait while their file is copied. With no agent, a page whose file has really gone waits for one instead of failing.

**Deleted files.** A kill before the agent was back lost what had been written to them. Now the volume looks twice a second, and copies them to `DIRECTORY.rescued`.
To put them back at their old path would spoil an `ln -s` or a mount that follows the `mv`. To refuse writes would stop the volume, and not save those made during the `mv`.

**What is left.** A kill before that copy has ended, or a parent directory with no room or no right to write. The bytes then have no name, and the loss is visible.

**Why only a second name could help.** The volume cannot tell the reads of `mv` from those of a backup, so it acknowledges writes that the copy lacks. Once the file is deleted and the volume killed, those bytes are nowhere.

**Tried: hard links beside the directory,** made by hand for a running device. They did save every page from a kill at once. But they cannot be made where `disk_directory` is a mount point (`EXDEV`).
And when the volume had ended, its 32 MiB stayed taken. An agent could tidy up beside its own directory, but not beside one that has been moved away, and ac820ce not at all.
So each host would get a second folder in `/var/lib` that can leak up to `disk_limit`, to guard against deleting the only copy of pages. It was not built.

**Tried: forbidding the deletion,** with `chattr +a` on the volume's folder, set by hand. Every page then outlived a kill at once. But `rm -rf` failed, as the second half of `mv` would, and [that way of moving](../docs/state-format.md) is documented.
Nor could root remove the folder after the volume had ended, until the flag was lifted by hand, which ac820ce would never do. It also takes `CAP_LINUX_IMMUTABLE`, which a container lacks by default. It was not built.

With a second name and a refused deletion both ruled out, only a process that keeps the files open is left. That one can be killed too.

**Test.** `device/test_moved_disk.py` fails without the fix. Its case of a kill at once is expected to fail.
