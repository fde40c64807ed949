# Bug 1213: An upgrade from 0.1.0 kills a paged unit that has a `MemorySwapMax=`

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** 0.1.0 swaps a service that has 64M as both `MemoryMax=` and `MemorySwapMax=`, and works through 200 MiB. Installing the new package has the kernel kill it.
The changelog warns only of Docker's containers. Without `MemorySwapMax=` it lives.

**Cause.** That of [bug 965](bug-965-daemon-reload-kills.md): the package reloads systemd before the new agent has given the unit its drop-in.

**Fix.** `spillway swap prepare-reload` writes the drop-ins. The package's `postinst` and the Kubernetes installer run it before they reload systemd.

**Cost.** One more command.

**Test.** `tests/package/test_upgraded_unit.py`, which removes the drop-in to stand for 0.1.0.
