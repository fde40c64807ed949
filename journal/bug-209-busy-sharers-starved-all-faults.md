# Bug 209: `CLONE_VM` processes that kept changing the layout hung the program

Status: fixed. Found by: an attacker of the fixes of bugs 98 and 187.

**Cause.** No fault is served while an event is on its way, so a process whose events never cease is held. Other processes in its memory were not, and two or more of them always had one on its way.

**Fix.** After each 32 events that come despite a hold, those are stopped too, and stay so for as long. Not sooner, since stopping a child of `vfork` waits for its `exec`.

**Cost.** Such a program is slow: the attacker's took 35 s on crowded cores, where it had not ended in 60.

**Test.** The hazard `faults_are_served_while_sharers_never_stop_discarding`. Without the fix it had not ended after 80 s.
