# Bug 366: A loop device dies with the last of Spillway's processes

Status: fixed, except on modelled hosts. Found by: the swap engine's own tests.

**How it showed.** Killing server, standby and agent together, as `systemctl kill` does, lost every page that was out.

**Cause.** The last close of a FUSE connection aborts it, and nothing can attach again.

**Fix.** Only a `modelled` host may make a loop device. Any other refuses to turn swap on, and says why. One that is on already is still served, and `doctor` fails for it.

**Cost.** A host with neither ublk nor NBD can lend, but not swap.

**Why the rest cannot be fixed.** Something must keep the connection's file open with no process, or the loop device must take a new file. These were tried on Linux 7.3:

| | |
|---|---|
| The descriptor in flight on a pair of sockets that hold each other | The kernel collects them, and the mount says "Transport endpoint is not connected". |
| A bind mount of `/proc/self/fd/N` | It keeps the name, and not the open file. The same error. |
| `LOOP_CHANGE_FD` to a new file | `EINVAL`, for a device that can be written. |

A fourth process would only be one more to kill. systemd's store of descriptors helps only under the package, where the modules can be loaded anyway.

**Test.** `only_a_modelled_host_may_use_a_loop_device` in `tests/swap/failed_swap_off.sh`. For a modelled host, `test_a_loop_device_outlives_server_standby_and_agent` is still expected to fail.

`test_a_flood_that_takes_all_memory_ends_in_a_kill` no longer runs on a loop device. It needs a real host, which now refuses one. A modelled host has no watchdog, and is not promised to survive a shortage.
