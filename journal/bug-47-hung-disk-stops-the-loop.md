# Bug 47, the files: a hung disk stopped the agent and its reclaim, and a borrower's reads from donors

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** Files were made and grown on the event loop.

**Fix.** Only a lane's worker touches its files (`os/slab_file`). A slab is given out at once, with a descriptor whose
number the file takes over later. If the file cannot be made, that slab's writes fail, and no more are given out until it can.

The loop still asks the file system how much room it has. A local one answers from memory, even when frozen, but a
network or FUSE mount that hangs would not: `disk_directory` must be local. An agent also reads its disk when it starts.

**Cost.** A page-out that is with a donor whose disk has just hung can wait 5 s, until that donor refuses it.

**Tests.** The last two of `device/test_donor_disks.py`, on a frozen ext4.
