# Bug 188: after a reboot, an agent that first saw another route to its donors never freed the dead containers' slabs

Status: fixed. Found by: an independent tester.

**Cause.** From that route the host had another address, so its records looked like a clone's, and were not looked at again. The fix of [bug 109](bug-109-boot-before-network.md) waited only while there was no route at all.

**Fix.** Such records are compared again each second, for an hour.

**Cost.** None known.

**Test.** `test_slabs_are_freed_though_another_network_comes_up_first`. It failed without the fix.
