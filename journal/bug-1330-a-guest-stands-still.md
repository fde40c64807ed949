# Bug 1330: a Linux 7.3 guest stands still amid faults

Status: open. Found by: two independent checks under random faults, once each.

**How it shows.** The guest prints nothing more until it is ended, minutes later; not even the script's own dump after a timeout. Both times a donor had just been killed.
The second time, on 1491fa74 with ublk, another donor was paused, all had reclaimed, and server and standby had been killed eight seconds before. No page had been wrong or lost until then.

**Cause.** Not known. It may be a deadlock of the host, or the emulator's. It has not been seen on Linux 6.1 or 6.12.

**Tried.** One more run of 700 s, with about nine such kills, did not show it. No fix was tried.

**Test.** None shows it.
