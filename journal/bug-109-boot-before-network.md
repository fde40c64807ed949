# Bug 109: after a reboot, an agent that started before its network ignored its records

Status: fixed. Found by: an independent tester. It came with the fix of [bug 86](bug-86-clone-frees-a-living-volume.md).

**Cause.** The host's address was compared once, and with no route there was none.

**Fix.** Such a record waits, listed as not answering, until there is a route. A host whose address has changed still frees nothing.

**Cost.** None.

**Tests.** `test_memory_is_freed_after_a_reboot_once_the_network_is_up`.
