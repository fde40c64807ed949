# Bug 366: A loop device dies with the last of Spillway's processes

Status: fixed, except on modelled hosts. Found by: the swap engine's own tests.

**How it showed.** Killing server, standby and agent together, as `systemctl kill` does, lost every page that was out.

**Cause.** The last close of a FUSE connection aborts it, and nothing can attach again.

**Fix.** Only a `modelled` host may make a loop device. Any other refuses to turn swap on, and says why. One that is on already is still served, and `doctor` fails for it.

**Cost.** A host with neither ublk nor NBD can lend, but not swap.

**Not built.** systemd's store of descriptors helps only under the package, where the modules can be loaded anyway. A descriptor in flight on a socket that no process holds is collected by the kernel.

**Test.** `only_a_modelled_host_may_use_a_loop_device` in `tests/swap/failed_swap_off.sh`. For a modelled host, `test_a_loop_device_outlives_server_standby_and_agent` is still expected to fail.

`test_a_flood_that_takes_all_memory_ends_in_a_kill` no longer runs on a loop device. It needs a real host, which now refuses one. A modelled host has no watchdog, and is not promised to survive a shortage.
