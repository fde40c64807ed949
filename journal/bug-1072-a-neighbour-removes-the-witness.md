# Bug 1072: a device that closes removes its neighbour's witness

Status: fixed. Found by: an independent check of volumes and donors.

**How it shows.** Two devices with `--state` have the host's IPC namespace, as is advised. One is in a container that cannot see the other's folder, and is stopped.
The other is later killed, a backup is copied over its files, and it is revived. It gives old pages, in silence.

**Cause.** `StateFolder::erase` calls `remove_abandoned_witnesses`, which removes each segment whose marker is missing in the caller's own mount namespace, even one that is in use. Agents call it too.

**Fix.** The second witness of [bug 801](bug-801-restored-state.md) is in the folder itself, and notices the copy without the segment.
A neighbour can still remove that, as `ipcrm` can, which leaves what that bug's file says.

**Test.** `device/test_witness_beside_a_container` fails without the fix.
