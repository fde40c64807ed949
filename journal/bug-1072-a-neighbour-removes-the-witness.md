# Bug 1072: a device that closes removes its neighbour's witness

Status: open. Found by: an independent check of volumes and donors.

**How it shows.** Two devices with `--state` have the host's IPC namespace, as is advised. One is in a container that cannot see the other's folder, and is stopped.
The other is later killed, a backup is copied over its files, and it is revived. It gives old pages, in silence.

**Cause.** `StateFolder::erase` calls `remove_abandoned_witnesses`, which removes each segment whose marker is missing in the caller's own mount namespace, even one that is in use. Agents call it too.

**A possible fix,** not tried. Let a volume remove only its own witness, and an agent only those of volumes that it has enrolled.

**Test.** `device/test_witness_beside_a_container`, an expected failure.
